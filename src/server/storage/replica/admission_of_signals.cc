// The part of Admission that keeps signals from workflows which can't take them any more.
#include "common/wire/workflow.h"
#include "server/storage/replica/admission.h"

namespace metalog::storage {

// A call that began before a workflow's result was trimmed may be meant for that workflow. Once the tag is
// forgotten, it would land in the next one.
std::optional<Ruling> Admission::rule_on_forgotten_workflow(const Proposal& proposal) {
  const SeqNum since = proposal.conditions.since;
  if (context_.state().trims().forgotten_before() <= since) return std::nullopt;
  std::optional<wire::ShardAppendReply> kept;
  SeqNum trimmed;
  const Lookup lookup = find_id(proposal.tag, wire::kResultId, proposal.records[0], kept, trimmed);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  if (trimmed < since || !hold_.release_took(trimmed, since)) return std::nullopt;
  return refuse_for_lost_holds(proposal.tag, since);
}

Ruling Admission::rule_on_signal(const Proposal& proposal) {
  const TagKey& tag = proposal.tag;
  const RecordView& record = proposal.records[0];
  const auto ended = [&](SeqNum result) -> Ruling {
    return {Ruling::Kind::kAnswer,
            {.status = wire::AppendStatus::kEnded,
             .seq = result,
             .claim = writer_.claim(),
             .trimmed_before = context_.state().trims().before}};
  };
  std::optional<wire::ShardAppendReply> result;
  SeqNum trimmed;
  Lookup lookup = find_id(tag, wire::kResultId, record, result, trimmed);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  // A result that isn't ordered yet may never be.
  if (result) return result->seq == SeqNum() ? Ruling{Ruling::Kind::kWait} : ended(result->seq);

  // A checkpoint lets trims take the earlier rounds, but its tag is held. Any other history is of no use
  // without its beginning, and its result may have been trimmed too.
  if (hold_.state() != HoldState::kHeld) {
    if (history_.coverage(tag).through < context_.state().trims().at) return {Ruling::Kind::kWait};
    if (lookup = history_.marker(tag, hold_, {}, trimmed); lookup != Lookup::kReady) return wait_for(lookup);
    if (trimmed != SeqNum()) return ended({});
  }

  bool erased = false;
  if (lookup = history_.begins_erased(tag, kept_from(), erased); lookup != Lookup::kReady)
    return wait_for(lookup);
  if (erased) return ended({});

  // The workflow may have been forgotten since this copy was sent, and its caller told `ended` before that.
  // An engine that still waits doesn't believe so old an answer, and sends another copy.
  const Trims& trims = context_.state().trims();
  Ruling outdated = ended({});
  outdated.reply.trimmed_before = {};
  if (const SeqNum sent_after = proposal.conditions.forgotten_before; sent_after < trims.forgotten_before()) {
    if (lookup = history_.newest_in(tag, sent_after, trims.before, trimmed); lookup != Lookup::kReady)
      return wait_for(lookup);
    if (trimmed != SeqNum() ||
        context_.index.reclaimed(replica_log_.shard()).forgotten_before() > sent_after) {
      return outdated;
    }
  }
  bool renewed = false;
  if (lookup = find_renewal(tag, proposal.conditions, renewed); lookup != Lookup::kReady)
    return wait_for(lookup);
  if (renewed) return outdated;
  // Only a signal may come before its workflow's start.
  if (!record.id.starts_with(wire::kSignalPrefix)) return {};
  if (hold_.state() == HoldState::kHeld) return rule_on_hold(proposal, proposal.conditions.hold);
  // Until the workflow has begun, the signal must be kept whatever other records the tag has. After that, an
  // unheld workflow is so by its own choice.
  std::optional<wire::ShardAppendReply> input;
  if (lookup = find_id(tag, wire::kInputId, record, input, trimmed); lookup != Lookup::kReady)
    return wait_for(lookup);
  return rule_on_hold(proposal, input ? proposal.conditions.hold : wire::HoldChange::kHold);
}

}  // namespace metalog::storage
