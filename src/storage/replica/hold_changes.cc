#include "storage/replica/hold_changes.h"

namespace metalog::storage {

using wire::HoldChange;

bool HoldChanges::add(const HoldEntry& entry, const Extent& at) {
  const bool has_record = entry.change == HoldChange::kHold || entry.change == HoldChange::kRelease;
  if (!has_record && !is_command(entry.change)) return false;
  (has_record ? with_records_ : commands_).push_back({entry, at.length, at.records});
  return true;
}

bool HoldChanges::add_trim_points(Bytes packed, Ordinal settled) {
  while (!logged_points_.empty() && logged_points_.front().end <= settled) logged_points_.pop_front();
  for (TrimPoint point; !packed.empty();) {
    if (!take(packed, point)) return false;
    if (logged_points_.empty() || logged_points_.back().end < point.end) logged_points_.push_back(point);
  }
  return true;
}

void HoldChanges::truncate(Offset end) {
  for (auto* changes : {&with_records_, &commands_}) {
    while (!changes->empty() && changes->back().offset >= end) changes->pop_back();
  }
}

void HoldChanges::settle_some(const Extent& end, const Streak* streak) {
  for (; !with_records_.empty() && with_records_.front().offset < end.length; with_records_.pop_front()) {
    const Change& change = with_records_.front();
    if (change.record >= end.records) continue;  // No primary writes one without its record.
    const SeqNum seq = streak->seq_of(change.record);
    change.entry.change == HoldChange::kHold ? settle_hold(change, seq)
                                             : holds_.add_release(change.entry.tag, seq);
  }
  for (; !commands_.empty() && commands_.front().offset < end.length; commands_.pop_front()) {
    const auto& [change, tag, seq, point] = commands_.front().entry;
    change == HoldChange::kEnd ? holds_.add_end(tag, seq, point) : holds_.add_give_up(tag, seq, point);
  }
}

// A trim may come between the primary's ruling and the cut, and a reader may have seen it. So what counts is
// how things stood at the cut.
void HoldChanges::settle_hold(const Change& change, SeqNum seq) {
  const auto logged = std::ranges::upper_bound(logged_points_, change.record, {}, &TrimPoint::end);
  const TrimPoint cut =
      logged != logged_points_.end() ? *logged : context_.state().trim_point_of(shard_, change.record);
  const auto& [kind, tag, last, forgotten_before] = change.entry;
  const SeqNum forgotten = last < cut.forgotten_before ? cut.forgotten_before : SeqNum();
  holds_.add_hold(tag, seq, cut.before, std::max(forgotten, forgotten_before), last >= cut.before);
}

Offset HoldChanges::first_command(const TagKey& tag, Offset end) const {
  for (const Change& command : commands_) {
    if (command.entry.tag == tag) return std::min(command.offset, end);
  }
  return end;
}

bool HoldChanges::has_change(const TagKey& tag) const {
  return first_command(tag) != Offset::max() ||
         std::ranges::any_of(with_records_, [&](const Change& change) { return change.entry.tag == tag; });
}

}  // namespace metalog::storage
