// The part of Admission that keeps from workflows what they can't take.
#include "common/wire/workflow.h"
#include "server/storage/replica/admission.h"

namespace metalog::storage {
namespace {

bool is_users_signal(const RecordView& record) { return record.id.starts_with(wire::kSignalPrefix); }

}  // namespace

bool Proposal::is_start() const {
  return conditions.hold == wire::HoldChange::kHold && records.size() == 2 &&
         records[0].id == wire::kInputId && records[1].id == wire::kStartId;
}

bool Proposal::is_inner_start() const { return is_start() && !records[1].also.empty(); }

bool Proposal::has_plain_signal() const {
  if (conditions.hold == wire::HoldChange::kHoldIfNew && wire::is_signal(records[0].id)) return false;
  return std::ranges::any_of(records, is_users_signal);
}

Ruling Admission::refuse_as_ended(SeqNum result) const {
  return {Ruling::Kind::kAnswer,
          {.status = wire::AppendStatus::kEnded,
           .seq = result,
           .epoch_offset = writer_.epoch_offset(),
           .forgotten_before = context_.state().trims().forgotten_before()}};
}

Lookup Admission::find_plain_loss(const TagKey& tag, SeqNum& lost) {
  SeqNum input;
  Lookup lookup = history_.marker(tag, hold_, {}, lost);
  for (const TagKey& key : {wire::workflow_key(tag), wire::input_key(tag)}) {
    if (lookup == Lookup::kReady && lost != SeqNum())
      lookup = history_.newest_in(key, {}, SeqNum::max(), input);
    if (input != SeqNum()) lost = {};
  }
  return lookup;
}

// The number tells the workflow that starts it that the tag has never run.
Ruling Admission::rule_on_inner_start(const Proposal& proposal) {
  if (!context_.state().indexes_all_inputs()) return {};
  SeqNum lost;
  if (const Lookup lookup = find_plain_loss(proposal.tag, lost); lookup != Lookup::kReady)
    return wait_for(lookup);
  return lost != SeqNum() ? refuse_as_ended(lost) : Ruling();
}

// This tells it that nobody knows. It takes any other refusal to mean that the tag has run.
Ruling Admission::rule_on_unknown_past(const Proposal& proposal) {
  SeqNum lost;
  if (const Lookup lookup = find_plain_loss(proposal.tag, lost); lookup != Lookup::kReady)
    return wait_for(lookup);
  return lost != SeqNum() ? refuse_for_trim(wire::AppendStatus::kTrimmed, lost) : Ruling();
}

// A trimmed input no longer guards its ID, so a tag that has lost records takes no start.
Ruling Admission::rule_on_start(const Proposal& proposal) {
  const auto& records = proposal.records;
  if (records.size() == 1 && records[0].id == wire::kStartId && !proposal.conditions.if_last)
    return rule_on_signal(proposal);
  const Ruling ruling = rule_on_hold(proposal, wire::HoldChange::kHold);
  if (!proposal.is_start() || ruling.kind == Ruling::Kind::kWait) return ruling;
  SeqNum lost;
  if (const Lookup lookup = history_.marker(proposal.tag, hold_, {}, lost); lookup != Lookup::kReady)
    return wait_for(lookup);
  if (lost == SeqNum()) return ruling;
  // A caller that may not read learns by the number that nothing is left to show that the workflow has run.
  const bool is_unknown = !proposal.is_inner_start() && !hold_.keeps_records();
  return refuse_as_ended(is_unknown ? lost : SeqNum());
}

// If its workflow has been forgotten, it would keep the next one's start out.
Ruling Admission::rule_on_hand_over(const Proposal& proposal) {
  const Ruling ruling = rule_on_hold(proposal, wire::HoldChange::kHold);
  if (ruling.kind == Ruling::Kind::kWait) return ruling;
  std::optional<wire::ShardAppendReply> input;
  SeqNum lost;
  Lookup lookup = find_id(proposal.tag, wire::kInputId, proposal.records[0], input, lost);
  if (lookup == Lookup::kReady) lookup = history_.marker(proposal.tag, hold_, {}, lost);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  return input || lost != SeqNum() ? ruling : refuse_as_ended({});
}

Ruling Admission::rule_on_ending(const TagKey& tag, const RecordView& record) {
  std::optional<wire::ShardAppendReply> result;
  SeqNum trimmed;
  Lookup lookup = find_id(tag, wire::kResultId, record, result, trimmed);
  if (lookup == Lookup::kReady && !result && record.id.starts_with(wire::kSignalPrefix))
    lookup = find_id(tag, wire::kClosedId, record, result, trimmed);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  // A result that isn't ordered yet may never be.
  if (result) return result->seq == SeqNum() ? Ruling{Ruling::Kind::kWait} : refuse_as_ended(result->seq);

  // A checkpoint lets trims take the earlier rounds, but its tag is held. Any other history is of no use
  // without its beginning, and its result may have been trimmed too.
  if (hold_.state() != HoldState::kHeld) {
    if (history_.coverage(tag).through < context_.state().trims().at) return {Ruling::Kind::kWait};
    if (lookup = history_.marker(tag, hold_, {}, trimmed); lookup != Lookup::kReady) return wait_for(lookup);
    if (trimmed != SeqNum()) return refuse_as_ended({});
  }

  SeqNum erased;
  if (lookup = history_.erased_beginning(tag, kept_from(), erased); lookup != Lookup::kReady)
    return wait_for(lookup);
  return erased != SeqNum() ? refuse_as_ended({}) : Ruling();
}

// Any program may use such an ID, so this refuses it only for a tag that is known to be a workflow's.
Ruling Admission::rule_on_plain_signal(const Proposal& proposal) {
  const TagKey& tag = proposal.tag;
  const Ruling ended = rule_on_ending(tag, *std::ranges::find_if(proposal.records, is_users_signal));
  if (ended.kind != Ruling::Kind::kAnswer) return ended;
  const Ruling guarded = rule_on_guard(tag, wire::kUnlessWorkflow);
  if (guarded.kind != Ruling::Kind::kAdmit) return guarded.kind == Ruling::Kind::kWait ? guarded : ended;
  // Where the input is trimmed or erased, only its posting is left to tell.
  SeqNum input;
  SeqNum erased;
  const SeqNum from = context_.state().trims().forgotten_before();
  Lookup lookup = history_.erased_beginning(tag, kept_from(), erased);
  const SeqNum before = erased != SeqNum() ? SeqNum::max() : kept_from();
  if (lookup == Lookup::kReady) lookup = history_.newest_in(wire::workflow_key(tag), from, before, input);
  // Before the third version, a workflow's input left the same posting as any other. A refusal loses nothing.
  const bool has_older_past = context_.state().name() == 0;
  if (lookup == Lookup::kReady && input == SeqNum() && has_older_past)
    lookup = history_.newest_in(wire::input_key(tag), from, before, input);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  return input != SeqNum() ? ended : Ruling();
}

Ruling Admission::rule_on_signal(const Proposal& proposal) {
  const TagKey& tag = proposal.tag;
  const RecordView& record = proposal.records[0];
  if (const Ruling ended = rule_on_ending(tag, record); ended.kind != Ruling::Kind::kAdmit) return ended;
  SeqNum trimmed;
  Lookup lookup = Lookup::kReady;

  // The workflow may have been forgotten since this copy was sent, and its caller told `ended` before that.
  // An engine that still waits doesn't believe so old an answer, and sends another copy.
  const Trims& trims = context_.state().trims();
  Ruling outdated = refuse_as_ended({});
  outdated.reply.forgotten_before = {};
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
  if (proposal.conditions.hold == wire::HoldChange::kHold) return rule_on_hand_over(proposal);
  // Only a signal may come before its workflow's start.
  if (!record.id.starts_with(wire::kSignalPrefix)) return {};
  if (hold_.state() == HoldState::kHeld) return rule_on_hold(proposal, proposal.conditions.hold);
  // A workflow's own hold shows that it has begun, and spares a read of its input from the disk.
  Hold hold;
  if (lookup = history_.hold(tag, hold); lookup != Lookup::kReady) return wait_for(lookup);
  if (hold.state() == HoldState::kHeld && hold.holder() != wire::Holder::kProgram)
    return rule_on_hold(proposal, proposal.conditions.hold);
  // Until the workflow has begun, the signal must be kept whatever other records the tag has. After that, an
  // unheld workflow is so by its own choice.
  std::optional<wire::ShardAppendReply> input;
  if (lookup = find_id(tag, wire::kInputId, record, input, trimmed); lookup != Lookup::kReady)
    return wait_for(lookup);
  return rule_on_hold(proposal, input ? proposal.conditions.hold : wire::HoldChange::kHold);
}

}  // namespace metalog::storage
