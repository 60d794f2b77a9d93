#include "server/storage/replica/admission.h"

#include "common/wire/object_ids.h"

namespace metalog::storage {

using wire::AppendStatus;

namespace {

constexpr Duration kDiskPatience = 500ms;

bool has_own_rules(Bytes id) {
  return id.starts_with(wire::kSignalPrefix) || id.starts_with(kOperationKind) || id == wire::kInputId;
}

bool lacks_id(HeldFile& file, const TagKey& tag, uint32_t id_hash) {
  std::vector<Posting> copies;
  return file.empty() || (file.find_id(tag, id_hash, copies) == Lookup::kReady && copies.empty());
}

}  // namespace

bool Proposal::parse(const Context& context, ShardId shard, Bytes packed) {
  bytes = packed;
  records.clear();
  if (conditions.guarded && !take(packed, guard)) return false;
  if (packed.empty() || packed.size() > kMaxAppendBytes ||
      (conditions.hold > wire::HoldChange::kGiveUp && conditions.hold != wire::HoldChange::kAsk) ||
      conditions.holder > wire::Holder::kStartedWorkflow)
    return false;
  while (!packed.empty()) {
    if (records.size() == kMaxAppendRecords || !take_record(packed, records.emplace_back())) return false;
    if (records.size() > 1 && records.back().tag != records.front().tag) return false;
  }
  first_id_hash = id_hash(context.env.cluster, records.front().id);
  return context.hasher().seems_to_give(records.front().tag, tag) && context.state().home_of(tag) == shard;
}

bool Admission::admits_as_usual(const Proposal& proposal) {
  const auto& [since, forgotten_before, ordered, if_last, change, upto, room, holder, guarded] =
      proposal.conditions;
  const Trims& trims = context_.state().trims();
  const TagKey& tag = proposal.tag;
  if (proposal.records.size() > 1 || !proposal.records.front().also.empty() ||
      has_own_rules(proposal.records.front().id) || change != wire::HoldChange::kNone ||
      room != wire::QuotaRoom::kSome || guarded || since > trims.before ||
      (since < trims.before && since < ids_lost_before()) || forgotten_before > trims.forgotten_before() ||
      context_.hasher().is_forgeable() || !ending_.empty() || replica_log_.through() < trims.at ||
      replica_log_.hold_changes().first_command(tag) != Offset::max() ||
      !is_new_id(tag, proposal.first_id_hash))
    return false;
  if (if_last && (*if_last < std::max(trims.before, context_.state().coming_forgetting()) ||
                  replica_log_.links().of_tag(tag) != nullptr || !ends_with(tag, *if_last)))
    return false;
  CHECK(!context_.checks_short_paths || rule(proposal).kind != Ruling::Kind::kAnswer);
  is_held_ = false;
  return true;
}

bool Admission::ends_with(const TagKey& tag, SeqNum seq) {
  Glance& last = context_.glance;
  if (context_.index.glance(replica_log_.shard(), tag, {.limit = 1, .backward = true}, last))
    return last.first_pending == Offset::max() && last.count > 0 && last.postings[0].seq == seq;
  return replica_log_.pages().last(tag) == seq && !replica_log_.has_pending(tag);
}

bool Admission::is_new_id(const TagKey& tag, uint32_t id_hash) {
  return context_.index.lacks_id(replica_log_.shard(), tag, id_hash) &&
         lacks_id(replica_log_.holds().file(), tag, id_hash);
}

Ruling Admission::rule(const Proposal& proposal) {
  const auto& [since, forgotten_before, ordered, if_last, change, upto, room, holder, guarded] =
      proposal.conditions;
  const Trims& trims = context_.state().trims();
  if (trims.before < since || trims.forgotten_before() < forgotten_before) return {Ruling::Kind::kWait};
  if (change == wire::HoldChange::kAsk) return answer_question(proposal);
  if (const std::optional<Ruling> ruling = rule_on_keys(proposal)) return *ruling;
  if (is_command(change)) {
    const Ruling ruling = rule_on_command(proposal);
    if (ruling.kind != Ruling::Kind::kWait) ending_.erase(proposal.tag);
    return ruling;
  }
  if (!ending_.empty() && change != wire::HoldChange::kRelease &&
      std::ranges::any_of(proposal.records, [this](const RecordView& record) { return holds_back(record); }))
    return {Ruling::Kind::kWait};
  // What counts as trimmed depends on every hold that was ordered before the trim, and on the tag's commands.
  if (replica_log_.through() < trims.at ||
      replica_log_.hold_changes().first_command(proposal.tag) != Offset::max())
    return {Ruling::Kind::kWait};
  hold_ = {};
  met_trimmed_ = since < trims.before || proposal.has_plain_signal() ||
                 (change != wire::HoldChange::kNone && change != wire::HoldChange::kRelease);
  if (!replica_log_.holds().any()) return rule_on_records(proposal);
  if (!met_trimmed_) {
    if (const Ruling ruling = rule_on_records(proposal); !met_trimmed_) return ruling;
  }
  const Lookup lookup = history_.hold_at_trim(proposal.tag, hold_);
  return lookup == Lookup::kReady ? rule_on_records(proposal) : wait_for(lookup);
}

std::optional<Ruling> Admission::rule_on_keys(const Proposal& proposal) {
  using Kind = KeyOwners::Finding::Kind;
  if (!context_.hasher().is_forgeable()) return std::nullopt;
  KeyOwners::Finding finding;
  for (const RecordView& record : proposal.records) finding.add(owners_.bind(record));
  if (finding.kind == Kind::kOwn) return std::nullopt;
  if (finding.kind == Kind::kWait) return Ruling{.kind = Ruling::Kind::kWait, .ticket = finding.ticket};
  return Ruling{Ruling::Kind::kAnswer, {.status = AppendStatus::kForeignKey}};
}

Ruling Admission::rule_on_records(const Proposal& proposal) {
  const auto& [since, forgotten_before, ordered, if_last, change, upto, room, holder, guarded] =
      proposal.conditions;
  const Trims& trims = context_.state().trims();
  CHECK(!proposal.records.empty() && !is_command(change));
  CHECK(since <= trims.before && forgotten_before <= trims.forgotten_before() &&
        replica_log_.through() >= trims.at);
  Ruling ruling = proposal.is_inner_start() ? rule_on_inner_start(proposal) : Ruling();
  if (ruling.kind == Ruling::Kind::kAdmit) ruling = rule_on_ids(proposal);
  if (ruling.kind == Ruling::Kind::kAdmit) ruling = rule_on_further_tags(proposal);
  if (ruling.kind == Ruling::Kind::kAdmit && proposal.is_inner_start())
    ruling = rule_on_unknown_past(proposal);
  if (ruling.kind == Ruling::Kind::kAdmit && if_last)
    ruling = rule_on_condition(proposal.tag, *if_last, proposal.conditions);
  if (ruling.kind != Ruling::Kind::kAdmit) return ruling;
  if (const auto refusal = room == wire::QuotaRoom::kSome ? std::nullopt : rule_on_quota(proposal))
    return *refusal;
  if (guarded) ruling = rule_on_guard(proposal.tag, proposal.guard);
  if (ruling.kind == Ruling::Kind::kAdmit && proposal.has_plain_signal())
    ruling = rule_on_plain_signal(proposal);
  if (ruling.kind != Ruling::Kind::kAdmit || change == wire::HoldChange::kNone) return ruling;
  if (change == wire::HoldChange::kHold) return rule_on_start(proposal);
  if (change == wire::HoldChange::kHoldIfNew && wire::is_signal(proposal.records[0].id))
    return rule_on_signal(proposal);
  return change == wire::HoldChange::kRelease ? rule_on_release(proposal) : rule_on_hold(proposal, change);
}

Ruling Admission::wait_for(Lookup lookup) {
  CHECK(lookup != Lookup::kReady);
  if (!std::exchange(awaits_cut_, false) && lookup == Lookup::kWait &&
      loads_at_wait_ != context_.loads_finished()) {
    loads_at_wait_ = context_.loads_finished();
    waiting_since_ = context_.env.now;
  }
  return {Ruling::Kind::kWait};
}

bool Admission::stuck() const {
  return loads_at_wait_ == context_.loads_finished() && context_.env.now - waiting_since_ > kDiskPatience;
}

// Several records are a duplicate only as a whole: each is there, unchanged, and they stand in a row.
Ruling Admission::rule_on_ids(const Proposal& proposal) {
  std::optional<wire::ShardAppendReply> first;
  size_t first_index = 0;
  bool unchanged = true;  // From the first that is found on.
  SeqNum trimmed;
  for (size_t i = 0; i < proposal.records.size(); ++i) {
    std::optional<wire::ShardAppendReply> earlier;
    const RecordView& record = proposal.records[i];
    const Lookup lookup = find_id(proposal.tag, record.id, record, earlier, trimmed);
    if (lookup != Lookup::kReady) return wait_for(lookup);
    if (earlier && earlier->status == AppendStatus::kErased) return {Ruling::Kind::kAnswer, *earlier};
    // Neighbours in this log may be ordered by different cuts, so only their numbers can tell.
    if (earlier && earlier->seq == SeqNum() && proposal.records.size() > 1) return {Ruling::Kind::kWait};
    if (!first) {
      first = earlier;
      first_index = i;
    }
    unchanged = unchanged && (!first || (earlier && earlier->status == AppendStatus::kDuplicate &&
                                         earlier->seq == first->seq + (i - first_index)));
  }
  if (!first) {
    const Ruling ruling = rule_on_window(proposal, trimmed);
    return ruling.kind == Ruling::Kind::kAdmit ? rule_on_chosen_ids(proposal) : ruling;
  }
  // An answer names a record that is kept, or one that has no number yet.
  CHECK(first->seq == SeqNum() ? first->epoch_offset.length <= replica_log_.end().length
                               : first->seq >= kept_from());
  // A trim may cut through a batch, and its retry must not be told that it has other content.
  met_trimmed_ |= first_index > 0;
  if (unchanged && first_index > 0 && first->seq.value > first_index && first->seq == kept_from()) {
    SeqNum before_it;
    const Lookup lookup = history_.marker(proposal.tag, hold_, first->seq - 2, before_it);
    if (lookup != Lookup::kReady) return wait_for(lookup);
    if (before_it != SeqNum()) return refuse_for_trim(AppendStatus::kTrimmed, first->seq);
  }
  first->status = unchanged && first_index == 0 ? AppendStatus::kDuplicate : AppendStatus::kIdReused;
  return {Ruling::Kind::kAnswer, *first};
}

// An ID is taken for as long as the replica has it, which is at least for its window.
Ruling Admission::rule_on_window(const Proposal& proposal, SeqNum trimmed) {
  const TagKey& tag = proposal.tag;
  const SeqNum since = proposal.conditions.since;
  if (trimmed == SeqNum() ||
      trimmed < std::min(context_.index.reclaimed(replica_log_.shard()).before, hold_.ids_from()))
    return rule_on_date(tag, since);

  if (history_.coverage(tag).through < context_.state().trims().at) return {Ruling::Kind::kWait};
  SeqNum marker;
  if (const Lookup lookup = history_.marker(tag, hold_, {}, marker); lookup != Lookup::kReady)
    return wait_for(lookup);
  // A forgetting comes a window after the tag's last loss.
  const bool is_free = marker == SeqNum() || trimmed < hold_.forgotten_before();
  // A tag with a marker takes no start anyway, and its caller is better told that the workflow has ended.
  if (is_free || (marker != SeqNum() && proposal.is_start())) return rule_on_date(tag, since);
  return refuse_for_trim(AppendStatus::kTrimmed, trimmed);
}

Ruling Admission::rule_on_chosen_ids(const Proposal& proposal) {
  SeqNum used;
  Lookup lookup = Lookup::kReady;
  for (const RecordView& record : proposal.records)
    lookup = std::max(lookup, replica_log_.chosen_ids().find(proposal.tag, record, used));
  if (lookup != Lookup::kReady) return wait_for(lookup);
  if (used == SeqNum()) return {};

  met_trimmed_ = true;
  if (history_.coverage(proposal.tag).through < context_.state().trims().at) return {Ruling::Kind::kWait};
  SeqNum marker;
  if (lookup = history_.marker(proposal.tag, hold_, {}, marker); lookup != Lookup::kReady)
    return wait_for(lookup);
  // A tag with a marker takes no start anyway, and its caller is better told that the workflow has ended.
  if (marker != SeqNum() && proposal.is_start()) return {};
  const bool is_forgotten = marker == SeqNum() || used < hold_.forgotten_before();
  return refuse_for_trim(is_forgotten ? AppendStatus::kForgotten : AppendStatus::kTrimmed, used);
}

SeqNum Admission::ids_lost_before() const {
  return std::max({context_.state().ids_before(), context_.index.reclaimed(replica_log_.shard()).before,
                   replica_log_.holds().points().ids_lost_before});
}

// An attempt that is older than the window may repeat a record whose ID is gone. But the tag's marker still
// shows whether it has lost any since. A record that released it counts, since that took all the older ones.
Ruling Admission::rule_on_date(const TagKey& tag, SeqNum since) {
  const State& state = context_.state();
  if (since == state.trims().before) return {};
  const Trims& reclaimed = context_.index.reclaimed(replica_log_.shard());
  const SeqNum lost_before = ids_lost_before();
  CHECK(lost_before <= state.trims().before);  // No ID of a kept record is dropped.
  if (since >= lost_before) return {};
  bool lost = false;
  Lookup lookup = find_loss_by_command(tag, since, lost);
  if (lookup == Lookup::kReady && !lost && since < kept_from()) {
    SeqNum newest;
    lookup = history_.newest_in(tag, since, lost_before, newest);
    lost = newest != SeqNum() || reclaimed.forgotten_before() > since;
  }
  if (lookup != Lookup::kReady) return wait_for(lookup);
  return lost ? refuse_for_trim(AppendStatus::kTooOld, {}) : Ruling();
}

Ruling Admission::refuse_for_trim(AppendStatus status, SeqNum seq) const {
  CHECK((status == AppendStatus::kTooOld) == (seq == SeqNum()));
  const Trims& trims = context_.state().trims();
  return {Ruling::Kind::kAnswer,
          {.status = status,
           .seq = seq,
           .trimmed_before = trims.before,
           .forgotten_before = trims.forgotten_before()}};
}

Lookup Admission::find_id(const TagKey& tag, Bytes id, const RecordView& record,
                          std::optional<wire::ShardAppendReply>& earlier, SeqNum& trimmed) {
  const uint32_t hash = id_hash(context_.env.cluster, id);
  const bool is_new = is_new_id(tag, hash);
  if (is_new && !context_.checks_short_paths) return Lookup::kReady;
  const auto status_of = [&](const Entry& entry) {
    return same_content(entry.record, record) ? AppendStatus::kDuplicate : AppendStatus::kIdReused;
  };

  context_.index.find_pending(replica_log_.shard(), tag, hash, pending_);
  CHECK(!is_new || pending_.empty());
  if (!pending_.empty() && replica_log_.staged(pending_.front().offset)) {
    writer_.flush();  // That gives it a location.
    context_.index.find_pending(replica_log_.shard(), tag, hash, pending_);
  }
  for (const PendingPosting& posting : pending_) {
    Entry entry;
    if (const Lookup lookup = history_.read(tag, {.location = posting.location}, entry);
        lookup != Lookup::kReady)
      return lookup;
    if (entry.record.id != id) continue;
    earlier = {.status = status_of(entry),
               .epoch_offset = {writer_.epoch(), posting.offset + 1},
               .ordinal = posting.ordinal};
    return Lookup::kReady;
  }

  std::optional<Identified> found;
  Lookup lookup = history_.identify(
      tag, hash, kept_from(), [&](const Entry& entry) { return entry.record.id == id; }, found);
  CHECK(!is_new || (lookup == Lookup::kReady && !found && !history_.passed_over_any()));
  // The engine finds out about a record that is erased and not yet marked, when it confirms the answer.
  if (found)
    earlier = {.status = found->entry.erased ? AppendStatus::kErased : status_of(found->entry),
               .seq = found->posting.seq};
  SeqNum passed_over;
  if (lookup == Lookup::kReady) lookup = history_.newest_passed_over(tag, id, passed_over);
  trimmed = std::max(trimmed, passed_over);
  CHECK(trimmed < kept_from());
  met_trimmed_ |= trimmed != SeqNum();
  return lookup;
}

Ruling Admission::rule_on_condition(const TagKey& tag, SeqNum if_last, const Conditions& conditions) {
  const SeqNum forgotten_before = conditions.forgotten_before;
  Ruling conflict{
      Ruling::Kind::kAnswer,
      {.status = AppendStatus::kConflict, .seq = SeqNum::max(), .epoch_offset = writer_.epoch_offset()}};
  if (if_last == SeqNum::max()) return conflict;
  // The caller may have seen a cut that is still on its way here.
  if (replica_log_.through() < if_last) return {Ruling::Kind::kWait};

  if (replica_log_.has_pending(tag)) return conflict;
  SeqNum last;
  if (const Lookup lookup = history_.last(tag, hold_, last); lookup != Lookup::kReady)
    return wait_for(lookup);
  met_trimmed_ |= last < context_.state().trims().before;
  conflict.reply.seq = last;
  if (last > if_last) return conflict;
  if (if_last == SeqNum() && context_.state().trims().forgotten_before() > forgotten_before) {
    // The tag is new, but perhaps only since this copy was sent. If so, the engine will send another.
    if (context_.index.reclaimed(replica_log_.shard()).forgotten_before() > forgotten_before) return conflict;
    const Lookup lookup = history_.newest_in(tag, forgotten_before, SeqNum::max(), last);
    if (lookup != Lookup::kReady) return wait_for(lookup);
    if (last != SeqNum()) return conflict;
  }
  if (if_last == SeqNum()) {
    bool renewed = false;
    if (const Lookup lookup = find_renewal(tag, conditions, renewed); lookup != Lookup::kReady)
      return wait_for(lookup);
    if (renewed) return conflict;
  }

  const TagLinks* links = replica_log_.links().of_tag(tag);
  if (links != nullptr && links->has_undecided()) return {Ruling::Kind::kWait, {}, links->oldest_condition()};
  if (last != if_last) return conflict;
  const SeqNum coming = context_.state().coming_forgetting();
  met_trimmed_ |= last < coming;
  is_held_ = hold_.state() == HoldState::kHeld;
  const bool will_be_forgotten = last != SeqNum() && last < coming && !is_held_ &&
                                 hold_.ended_at() < std::max(context_.state().ids_before(), coming);
  return {will_be_forgotten ? Ruling::Kind::kWait : Ruling::Kind::kAdmit};
}

}  // namespace metalog::storage
