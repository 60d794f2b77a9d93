#include "checker/history/hold_history.h"

#include "checker/history/known_log.h"

namespace metalog::history {

void HoldHistory::add(const Operation& op) {
  const bool sure = op.answer == Answer::kOk || op.answer == Answer::kDone;
  if (op.hold == HoldKind::kNone ||
      !(sure || op.answer == Answer::kDuplicate || op.answer == Answer::kUnknown))
    return;
  Change change{op.hold, sure, op.start, op.answer == Answer::kUnknown ? kNoBound : op.end};
  change.is_signal = !op.records.empty() && op.records.front().is_signal;
  if (op.acknowledged()) change.high = op.seq + (op.hold == HoldKind::kRelease ? op.records.size() - 1 : 0);
  if (op.answer == Answer::kOk) change.low = change.high;
  if (op.hold == HoldKind::kGiveUp) change.low = std::min(op.before, op.upto.value_or(op.before) + 1);
  change.upto = op.upto.value_or(kNoBound);
  if (op.hold == HoldKind::kEnd) change.high = change.upto;
  by_tag_[*op.tag].push_back(change);
}

void HoldHistory::finish() {
  for (auto& [tag, changes] : by_tag_) {
    for (Change& change : changes) narrow(tag, change);
    // A duplicate of a record that is older than the call changes nothing.
    std::erase_if(changes, [](const Change& change) { return change.low > change.high; });
  }
}

void HoldHistory::narrow(uint64_t tag, Change& change) const {
  const uint64_t tail = log_.tail_before(change.start).value;
  if (change.kind == HoldKind::kEnd) {
    change.low = log_.with_tag(tag).last_upto(std::min(tail, change.high));
  } else if (change.kind != HoldKind::kGiveUp) {
    change.low = std::max(change.low, tail + 1);
  }
  if (change.kind != HoldKind::kHoldIfNew) return;
  change.kind = HoldKind::kHold;
  const uint64_t previous = log_.with_tag(tag).last_upto(change.low - 1);
  change.sure &= previous == 0 && log_.holes(0, change.low - 1) == 0;
  if (change.is_signal) return;  // It also holds a tag that has records, unless one is an input.
  // The tag had a record, unless a link brought that while the call was under way.
  if (previous != 0 && previous <= tail && !log_.trims().may_be_forgotten(previous, change.end, change.high))
    change.high = 0;
}

const HoldHistory::Changes& HoldHistory::of(uint64_t tag) const {
  static const Changes none;
  const auto found = by_tag_.find(tag);
  return found == by_tag_.end() ? none : found->second;
}

// A hold begins at the trim point of the cut that orders its record.
uint64_t HoldHistory::highest_floor(const Change& hold) const {
  uint64_t low = 1;
  for (uint64_t high = hold.low; low < high;) {
    const uint64_t middle = low + (high - low) / 2;
    if (log_.trims().may_be_trimmed(middle, hold.end, hold.low)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

bool HoldHistory::may_cover(const Change& hold, uint64_t seq) const {
  return hold.kind == HoldKind::kHold && seq >= log_.trims().surely_trimmed(hold.start).value;
}

bool HoldHistory::may_release(const Change& release, const Change& hold, uint64_t time) {
  return (release.kind == HoldKind::kRelease || release.kind == HoldKind::kEnd) && release.start <= time &&
         release.end >= hold.start && std::min(release.high, release.upto) >= hold.low;
}

bool HoldHistory::may_end(const Change& release, const Change& hold, uint64_t time) const {
  return may_release(release, hold, time) &&
         log_.trims().may_be_trimmed(std::max(release.low, hold.low), time);
}

bool HoldHistory::may_be_old_hold_after(const Change& change, const Change& release) const {
  return change.kind == HoldKind::kHold && change.start < old_holds_until_ &&
         (release.start <= std::min(change.end, old_holds_until_) || change.high > release.upto);
}

// A give-up ends with its own hold: it doesn't count once a release has ended all that can have come before
// it, unless an old hold has taken it over.
uint64_t HoldHistory::most_given_up(const Change& hold, const Changes& all, uint64_t time) const {
  const Change* release = nullptr;
  for (const Change& change : all) {
    const bool releases = change.kind == HoldKind::kRelease || change.kind == HoldKind::kEnd;
    if (releases && change.sure && change.end < hold.start &&
        (release == nullptr || change.start > release->start))
      release = &change;
  }
  uint64_t held_since = hold.start;
  for (const Change& change : all) {
    const bool is_released =
        release != nullptr && change.end < release->start && change.high <= release->upto;
    if (change.kind == HoldKind::kHold && !is_released) held_since = std::min(held_since, change.start);
    if (release != nullptr && may_be_old_hold_after(change, *release)) held_since = 0;
  }
  uint64_t given_up = 0;
  for (const Change& change : all) {
    if (change.kind == HoldKind::kGiveUp && change.start <= time &&
        (release == nullptr || change.end >= held_since))
      given_up = std::max(given_up, change.low);
  }
  return given_up;
}

uint64_t HoldHistory::surely_kept_from(uint64_t tag, uint64_t time) const {
  const Changes& all = of(tag);
  uint64_t lowest = kNoBound;
  for (const Change& change : all) {
    if (change.kind != HoldKind::kHold || !change.sure) continue;
    if (std::ranges::any_of(all, [&](const Change& other) { return may_end(other, change, time); })) continue;
    if (const uint64_t floor = highest_floor(change); floor < lowest)
      lowest = std::min(lowest, std::max(floor, most_given_up(change, all, time)));
  }
  return lowest;
}

// An acknowledged release came before any hold that is later than its `upto`, unless another has ended that.
uint64_t HoldHistory::highest_end(const Change& release, const Changes& all, SeqList records) const {
  uint64_t last = log_.last_begun_by(records, release.end);
  for (const Change& hold : all) {
    if (hold.kind != HoldKind::kHold || !hold.sure || hold.low <= release.upto || hold.low > last) continue;
    const auto ends_it = [&](const Change& other) { return may_release(other, hold, release.end); };
    if (std::ranges::any_of(all, ends_it)) continue;
    const uint64_t below = records.last_upto(hold.low - 1);
    last = log_.holes(below, hold.low - 1) == 0 ? below : hold.low - 1;
  }
  return last;
}

bool HoldHistory::surely_ends(const Change& release, const Change& hold, const Changes& all, uint64_t seq,
                              const Operation& call) const {
  if (!release.sure) return false;
  const bool in_between = hold.end < release.start && release.end < call.start;
  if (release.kind == HoldKind::kGiveUp) return in_between && seq < release.low;
  uint64_t last = release.low;
  if (release.kind == HoldKind::kEnd) {
    if (!in_between || hold.high > release.high) return false;
    last = highest_end(release, all, log_.with_tag(*call.tag));
  } else if (release.kind != HoldKind::kRelease || hold.high > release.low) {
    return false;
  }
  // Another hold may have come before the trim did, or before the command.
  const auto prolongs = [&](const Change& other) {
    return &other != &hold && other.start <= call.end && may_cover(other, last) &&
           other.high > (release.kind == HoldKind::kEnd ? release.low : last);
  };
  return last < log_.trims().surely_trimmed(call.start).value && std::ranges::none_of(all, prolongs);
}

bool HoldHistory::may_keep(uint64_t seq, const Operation& call) const {
  if (!call.tag) return false;
  if (has_past_) return true;
  const Changes& all = of(*call.tag);
  return std::ranges::any_of(all, [&](const Change& hold) {
    return may_cover(hold, seq) && hold.start <= call.end &&
           std::ranges::none_of(
               all, [&](const Change& other) { return surely_ends(other, hold, all, seq, call); });
  });
}

bool HoldHistory::may_ever_keep(uint64_t tag, uint64_t seq) const {
  return has_past_ || std::ranges::any_of(of(tag), [&](const Change& hold) { return may_cover(hold, seq); });
}

bool HoldHistory::may_be_overtaken(const Operation& release) const {
  if (has_past_) return true;
  const Changes& all = of(*release.tag);
  const auto is_later = [&](const Change& hold) {
    return hold.kind == HoldKind::kHold && hold.start <= release.end && hold.high > *release.upto;
  };
  if (release.hold != HoldKind::kGiveUp) return std::ranges::any_of(all, is_later);
  // A give-up doesn't mind a hold of a tag that is held already.
  const auto lasts = [&](const Change& hold) {
    return hold.kind == HoldKind::kHold && hold.sure && hold.high <= *release.upto &&
           std::ranges::none_of(all,
                                [&](const Change& other) { return may_release(other, hold, release.end); });
  };
  return release.before > *release.upto + 1 ||
         (std::ranges::any_of(all, is_later) && std::ranges::none_of(all, lasts));
}

}  // namespace metalog::history
