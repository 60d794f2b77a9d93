// The part of Admission that deals with holds.
#include "common/wire/object_ids.h"
#include "common/wire/workflow.h"
#include "server/storage/replica/admission.h"

namespace metalog::storage {

using wire::AppendStatus;
using wire::HoldChange;

namespace {

// A busy tag's records wait for its release for so long at most, and then go on for as long. The release may
// be waiting for a link whose home is down.
constexpr Duration kHoldBack = 500ms;

Ruling refuse_as_late(SeqNum last) {
  return {Ruling::Kind::kAnswer, {.status = AppendStatus::kLate, .seq = last}};
}

// Workflows must end to give held space back, and for that the dispatchers need their own tags. Only
// schedules are new work.
bool serves_workflows(Bytes tag) {
  return wire::is_dispatchers(tag) && !tag.substr(wire::kDispatchersPrefix.size()).starts_with("schedules/");
}

}  // namespace

// A call may have been told `duplicate` for a held record that lies below its date. Once that record is gone,
// the date alone would let a late attempt of that call in.
Lookup Admission::find_loss_by_command(const TagKey& tag, SeqNum since, bool& lost) {
  Lookup lookup = replica_log_.holds().find_command_since(tag, since, lost);
  // The command took nothing if the tag has no trimmed record, which a forgotten one doesn't show.
  const Trims& trims = context_.state().trims();
  if (lookup != Lookup::kReady || !lost || !trims.forgettings.empty()) return lookup;
  SeqNum trimmed;
  lookup = history_.newest_in(tag, {}, trims.before, trimmed);
  lost = trimmed != SeqNum();
  return lookup;
}

Lookup Admission::find_held_repeat(const RecordView& record, SeqNum& kept) {
  Lookup all = Lookup::kReady;
  if (record.also.empty() || !replica_log_.holds().any()) return all;
  const uint32_t hash = context_.further_hash(record);
  record.for_each_also([&](Bytes also) {
    const TagKey tag = context_.key_of(also);
    if (context_.state().home_of(tag) == replica_log_.shard())
      all = std::max(all, find_held_repeat(tag, record, hash, kept));
  });
  return all;
}

Lookup Admission::find_held_repeat(const TagKey& tag, const RecordView& record, uint32_t further_hash,
                                   SeqNum& kept) {
  const Trims& trims = context_.state().trims();
  std::vector<Posting> found;
  const Lookup copied = replica_log_.holds().file().find_further_id(tag, record, found);
  if (copied == Lookup::kReady && found.empty() && !unhashed_ids_.any() &&
      context_.index.lacks_id(replica_log_.shard(), tag, further_hash))
    return Lookup::kReady;
  if (replica_log_.through() < trims.at || replica_log_.hold_changes().first_command(tag) != Offset::max()) {
    awaits_cut_ = true;
    return Lookup::kWait;
  }
  Hold hold;
  Lookup lookup = history_.hold_at_trim(tag, hold);
  // The IDs of the records that a release has taken stay for their window.
  const SeqNum ids_from =
      std::min(hold.kept_from(trims.before), std::max(hold.ids_from(), hold.forgotten_before()));
  if (lookup != Lookup::kReady || ids_from == trims.before) return lookup;
  std::vector<Posting> logged;
  lookup = std::max(copied, context_.index.find_id(replica_log_.shard(), tag, further_hash, logged));
  lookup = std::max(lookup, unhashed_ids_.find(tag, further_hash, found));
  if (lookup != Lookup::kReady) return lookup;
  std::ranges::copy_if(logged, std::back_inserter(found), [&](const Posting& posting) {
    return posting.seq >= replica_log_.holds().copied_forward();
  });
  for (const Posting& posting : found) {
    // Above the trim point the home tag has the ID itself, and gives the better answer.
    if (posting.seq < ids_from || posting.seq >= trims.before) continue;
    if (SeqNum marker; posting.seq < hold.kept_from(trims.before)) {
      if (lookup = history_.marker(tag, hold, {}, marker); lookup != Lookup::kReady) return lookup;
      if (marker == SeqNum()) continue;  // The tag was forgotten.
    }
    if (HeldFile::has_only_id(posting.location)) {
      if (posting.time_ms == further_id_digest(context_.env.cluster, record))
        kept = std::max(kept, posting.seq);
      continue;
    }
    Entry entry;
    if (lookup = history_.read(tag, posting, entry); lookup != Lookup::kReady) return lookup;
    if (entry.record.tag == record.tag && entry.record.id == record.id) kept = std::max(kept, posting.seq);
  }
  return lookup;
}

Ruling Admission::rule_on_further_tags(const Proposal& proposal) {
  SeqNum kept;
  for (const RecordView& record : proposal.records) {
    if (const Lookup lookup = find_held_repeat(record, kept); lookup != Lookup::kReady)
      return wait_for(lookup);
  }
  return kept == SeqNum() ? Ruling() : refuse_for_trim(AppendStatus::kTrimmed, kept);
}

Ruling Admission::answer_question(const Proposal& question) {
  const RecordView record{.tag = question.records[0].data, .id = question.records[0].id};
  SeqNum kept;
  const Lookup lookup = find_held_repeat(question.tag, record, context_.further_hash(record), kept);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  if (kept != SeqNum()) return refuse_for_trim(AppendStatus::kTrimmed, kept);
  return {Ruling::Kind::kAnswer, {.status = AppendStatus::kConflict}};
}

Lookup Admission::find_renewal(const TagKey& tag, const Conditions& conditions, bool& renewed) {
  const Trims& trims = context_.state().trims();
  renewed = hold_.ended_at() != SeqNum() && trims.forgotten_before() > conditions.forgotten_before;
  if (renewed || trims.forgettings.empty()) return Lookup::kReady;
  Offset length;
  const Lookup lookup = replica_log_.holds().find_passed_end(tag, conditions.since, length);
  renewed = length > conditions.ordered;
  return lookup;
}

bool Admission::may_gain_records(const TagKey& tag) const {
  const TagLinks* links = replica_log_.links().of_tag(tag);
  return (links != nullptr && links->has_undecided()) || replica_log_.has_pending(tag);
}

Ruling Admission::rule_on_hold(const Proposal& proposal, HoldChange change) {
  const TagKey& tag = proposal.tag;
  CHECK(change == HoldChange::kHold || change == HoldChange::kHoldIfNew);
  // Whether the tag is forgotten depends on all its records up to the newest trim, those of open links too.
  if (history_.coverage(tag).through < context_.state().trims().at) return {Ruling::Kind::kWait};
  SeqNum last;
  SeqNum marker;
  Lookup lookup = history_.last(tag, hold_, last);
  if (lookup == Lookup::kReady && last != SeqNum()) lookup = history_.marker(tag, hold_, {}, marker);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  CHECK(marker <= last && marker < kept_from());
  // The metalog drops old forgettings, so the hold must remember whether one has made the tag new.
  const SeqNum forgotten = marker == SeqNum() ? hold_.kept_from(context_.state().trims().before) : SeqNum();
  const SeqNum known_forgetting = context_.state().trims().forgotten_before();
  if (change == HoldChange::kHoldIfNew) {
    const bool has_pending = replica_log_.has_pending(tag);
    if (has_pending || last != SeqNum()) {
      Hold hold;
      if (lookup = history_.hold(tag, hold); lookup != Lookup::kReady) return wait_for(lookup);
      const bool is_held = hold.state() == HoldState::kHeld;
      if (has_pending ? replica_log_.hold_changes().will_be_held(tag, is_held) : is_held) return {};
    }
    // A forgetting may yet come before the cut, and make this the tag's first record. That can be told only
    // by the number of the tag's last one, unless the two share a batch, and so a cut.
    if (has_pending) {
      writer_.make_room(proposal.bytes.size());
      if (replica_log_.has_staged(tag)) return {};
      awaits_records_ = true;
      return {Ruling::Kind::kWait};
    }
    // An open link's record may have been acknowledged already, so this waits as a condition does.
    const TagLinks* links = replica_log_.links().of_tag(tag);
    if (links != nullptr && links->has_undecided())
      return {Ruling::Kind::kWait, {}, links->oldest_condition()};
    if (last != SeqNum())
      return {.hold = {HoldChange::kHoldIfNew, tag, last, forgotten, known_forgetting, {}, hold_.ended_at()}};
  }

  if (context_.held_disk.is_crowded(context_.log.stored_bytes()) &&
      !serves_workflows(proposal.records[0].tag) && !serves_a_take(proposal.records[0].id) &&
      !has_dead_letters(proposal.records[0].tag)) {
    Hold hold;
    if (lookup = history_.hold(tag, hold); lookup != Lookup::kReady) return wait_for(lookup);
    if (hold.state() != HoldState::kHeld)
      return {Ruling::Kind::kAnswer, {.status = AppendStatus::kTooMuchHeld}};
  }
  const wire::Holder holder = with_renewing(proposal.conditions.holder, true);
  return {.hold = {HoldChange::kHold, tag, may_gain_records(tag) ? SeqNum::max() : last, forgotten,
                   known_forgetting, holder, hold_.ended_at()}};
}

Ruling Admission::rule_on_guard(const TagKey& tag, const wire::Guard& guard) {
  const Ruling refusal{Ruling::Kind::kAnswer, {.status = AppendStatus::kGuarded}};
  const uint32_t hash = id_hash(context_.env.cluster, guard.id);
  context_.index.find_pending(replica_log_.shard(), tag, hash, pending_);
  if (!pending_.empty()) return {Ruling::Kind::kWait};
  Hold hold;
  Lookup lookup = history_.hold(tag, hold);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  if (hold.holder() != wire::Holder::kProgram) return refusal;

  const auto has_text = [&](const Entry& entry) { return entry.record.data.find(guard.text) != Bytes::npos; };
  std::optional<Identified> named;
  lookup = history_.identify(
      tag, hash, hold.kept_from(context_.state().trims().before),
      [&](const Entry& entry) { return entry.record.id == guard.id && has_text(entry); }, named);
  std::vector<Posting> holding;
  if (lookup == Lookup::kReady && hold.keeps_records() && hold.newest() >= hold.floor())
    lookup = history_.find_held(tag, {hold.newest() - 1, hold.newest(), 1}, holding);
  Entry entry;
  if (lookup == Lookup::kReady && !holding.empty()) lookup = history_.read(tag, holding.front(), entry);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  return named || (entry.record.id.ends_with(guard.holding_suffix) && has_text(entry)) ? refusal : Ruling();
}

// A condition names the tag's newest record, so no hold can be younger than the call.
Ruling Admission::rule_on_release(const Proposal& proposal) {
  const TagKey& tag = proposal.tag;
  const Ruling admit{
      .hold = {.change = HoldChange::kRelease, .tag = tag, .holder = proposal.conditions.holder}};
  if (proposal.conditions.if_last) return admit;
  if (replica_log_.has_pending(tag) && replica_log_.hold_changes().has_hold(tag)) return wait_for_quiet(tag);
  // A hold rides on a record, and those are cheaper to look for.
  const SeqNum upto = proposal.conditions.upto;
  if (SeqNum newer; upto + 1 >= context_.state().trims().before &&
                    history_.newest_in(tag, upto + 1, SeqNum::max(), newer) == Lookup::kReady &&
                    newer == SeqNum())
    return admit;
  Hold hold;
  if (const Lookup lookup = history_.hold(tag, hold); lookup != Lookup::kReady) return wait_for(lookup);
  const bool is_late = hold.state() == HoldState::kHeld && hold.newest() > upto;
  if (!is_late) return admit;
  wait_for_quiet(tag);  // Its caller may send it again, and must then meet no newer hold.
  return refuse_as_late(hold.newest());
}

// It names the tag's last record, so none may be on its way: readers could see that before the end's cut.
Ruling Admission::rule_on_end(const TagKey& tag, const Hold& hold, SeqNum last) {
  // The hold may come from a peer's bytes, or the disk's.
  if (last < hold.newest()) return wait_for(history_.halt_for_bare_hold());
  if (may_gain_records(tag)) return wait_for_quiet(tag);
  const SeqNum point = context_.state().trims().before;
  return {.hold = {.change = HoldChange::kEnd, .tag = tag, .seq = last, .point = point, .ended_at = point}};
}

Ruling Admission::wait_for_quiet(const TagKey& tag) {
  ending_.try_emplace(tag, context_.env.now + kHoldBack);
  return {Ruling::Kind::kWait};
}

bool Admission::holds_back(const RecordView& record) {
  std::erase_if(ending_, [&](const auto& ending) { return ending.second + kHoldBack < context_.env.now; });
  if (ending_.empty()) return false;
  bool waits = false;
  const auto look_at = [&](Bytes tag) {
    const auto ending = ending_.find(context_.key_of(tag));
    waits |= ending != ending_.end() && !context_.due(ending->second);
  };
  look_at(record.tag);
  record.for_each_also(look_at);
  return waits;
}

// It counts as having come before the later hold, unless it would then have let a trim take records,
// or that hold cover some that were given up.
Ruling Admission::rule_on_overtaken_end(const TagKey& tag, const Hold& hold, SeqNum upto, SeqNum last) {
  SeqNum last_then;
  if (const Lookup lookup = history_.newest_below(tag, hold, upto + 1, last_then); lookup != Lookup::kReady)
    return wait_for(lookup);
  if (hold.began_by() <= upto && (last_then < context_.state().trims().before || hold.has_given_up()))
    return refuse_as_late(last);
  return {Ruling::Kind::kAnswer, {.status = AppendStatus::kOvertaken, .seq = last}};
}

// A give-up has its point as the data.
Ruling Admission::rule_on_command(const Proposal& proposal) {
  const TagKey& tag = proposal.tag;
  const Trims& trims = context_.state().trims();
  const SeqNum upto = proposal.conditions.upto;
  if (history_.coverage(tag).through < std::max(upto, trims.at)) return {Ruling::Kind::kWait};
  if (replica_log_.hold_changes().has_change(tag)) return wait_for_quiet(tag);
  Hold hold;
  SeqNum last;
  Lookup lookup = history_.hold(tag, hold);
  if (lookup == Lookup::kReady) lookup = history_.last(tag, hold, last);
  if (lookup != Lookup::kReady) return wait_for(lookup);
  // If its older records went while a newer one is on its way, a forgetting could make that look like its
  // first.
  if (last < trims.before && replica_log_.has_pending(tag)) return wait_for_quiet(tag);

  const Ruling nothing{Ruling::Kind::kAnswer,
                       {.status = AppendStatus::kAppended, .epoch_offset = writer_.epoch_offset()}};
  if (proposal.conditions.hold == HoldChange::kEnd) {
    if (hold.state() != HoldState::kHeld) return nothing;
    if (hold.newest() > upto) return rule_on_overtaken_end(tag, hold, upto, last);
    return rule_on_end(tag, hold, last);
  }
  const SeqNum before = std::min(decode<SeqNum>(proposal.records[0].data).value_or(SeqNum()), last + 1);
  if (!hold.keeps_records() || before <= hold.floor()) return nothing;
  // A later hold with no release before it keeps the floor, so there the order doesn't matter.
  if (before > upto + 1 || hold.began_by() > upto) return refuse_as_late(last);
  return {.hold = {HoldChange::kGiveUp, tag, before, trims.before}};
}

}  // namespace metalog::storage
