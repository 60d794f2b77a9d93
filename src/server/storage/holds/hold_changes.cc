#include "server/storage/holds/hold_changes.h"

#include "server/storage/holds/held_estimate.h"

namespace metalog::storage {

using wire::HoldChange;

namespace {

bool may_hold(HoldChange change) { return change == HoldChange::kHold || change == HoldChange::kHoldIfNew; }

}  // namespace

bool HoldChanges::add(const HoldEntry& entry, const Extent& at) {
  const bool has_record = may_hold(entry.change) || entry.change == HoldChange::kRelease;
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

void HoldChanges::add_forgetting(const ForgettingEntry& forgetting) {
  logged_forgetting_ = forgetting.event.before;
  for (Change& change : with_records_) {
    const HoldEntry& hold = change.entry;
    if (may_hold(hold.change) && hold.known < forgetting.event.before &&
        hold.ended_at < forgetting.ids_before)
      change.forgettings.push_back(forgetting.event);
  }
}

std::vector<ForgettingEntry> HoldChanges::unlogged_forgettings() const {
  const auto events = forgettings_after(logged_forgetting_);
  const auto id_points = std::span(context_.state().id_window().at_forgettings).last(events.size());
  std::vector<ForgettingEntry> entries;
  entries.reserve(events.size());
  for (size_t i = 0; i < events.size(); ++i) entries.push_back({events[i], id_points[i]});
  return entries;
}

std::span<const Forgetting> HoldChanges::forgettings_after(SeqNum forgotten_before) const {
  const std::vector<Forgetting>& all = context_.state().trims().forgettings;
  return {std::ranges::upper_bound(all, forgotten_before, {}, &Forgetting::before), all.end()};
}

std::vector<HoldEntry> HoldChanges::take_unlogged_dates() {
  const auto unlogged =
      std::span(unsettled_dates_).subspan(std::exchange(logged_dates_, unsettled_dates_.size()));
  return {unlogged.begin(), unlogged.end()};
}

void HoldChanges::truncate(Offset end) {
  logged_dates_ = 0;
  logged_forgetting_ = {};
  for (auto* changes : {&with_records_, &commands_}) {
    while (!changes->empty() && changes->back().offset >= end) changes->pop_back();
  }
}

void HoldChanges::settle_some(const Extent& end, const SeqRange* seq_range, SeqNum through) {
  for (; !with_records_.empty() && with_records_.front().offset < end.length; with_records_.pop_front()) {
    Change& change = with_records_.front();
    if (change.record >= end.records) continue;  // No primary writes one without its record.
    const SeqNum seq = seq_range->seq_of(change.record);
    may_hold(change.entry.change) ? settle_hold(change, seq) : holds_.add_release(change.entry.tag, seq);
    pages_.on_hold_change(change.entry, end.length);
  }
  for (; !commands_.empty() && commands_.front().offset < end.length; commands_.pop_front()) {
    settle_command(commands_.front(), through);
    pages_.on_hold_change(commands_.front().entry, end.length);
  }
}

// Readers see the records until the command's cut, so a trim that has overtaken it doesn't begin its window.
void HoldChanges::settle_command(const Change& change, SeqNum through) {
  const HoldEntry& command = change.entry;
  if (command.ended_at > command.point) return settle_date(command);
  const auto kind = command.change == HoldChange::kEnd ? HoldCommand::Kind::kEnd : HoldCommand::Kind::kGiveUp;
  const SeqNum cut_point = context_.state().trim_point_of(shard_, change.offset);
  // The primary's trim point is the cut's too, unless a trim overtook the command.
  const SeqNum date = context_.state().id_window().is_vague(cut_point) ? command.point : cut_point;
  const bool begins_window = command.ended_at != SeqNum() && command.seq < date;
  const bool is_dated = begins_window || kind == HoldCommand::Kind::kGiveUp;
  holds_.add_command(command.tag, {kind, command.seq, command.point, is_dated ? date : SeqNum()}, cut_point,
                     change.offset, through);
  if (begins_window && date > command.point)
    unsettled_dates_.push_back({HoldChange::kEnd, command.tag, command.seq, command.point, {}, {}, date});
}

void HoldChanges::settle_date(const HoldEntry& date) {
  holds_.add_date_of_end(date.tag, date.seq, date.ended_at);
  const auto own = std::ranges::find_if(
      unsettled_dates_, [&](const HoldEntry& one) { return one.tag == date.tag && one.seq == date.seq; });
  if (own == unsettled_dates_.end()) return;
  if (std::cmp_less(own - unsettled_dates_.begin(), logged_dates_)) --logged_dates_;
  unsettled_dates_.erase(own);
}

// A trim may come between the primary's ruling and the cut, and a reader may have seen it. So what counts is
// how things stood at the cut.
void HoldChanges::settle_hold(Change& change, SeqNum seq) {
  const SeqNum trimmed_before = trim_point_of(change.record);
  const auto& [kind, tag, last, forgotten_before, known, holder, ended_at] = change.entry;
  std::vector<Forgetting>& crossed = change.forgettings;
  std::ranges::copy(forgettings_after(std::max(known, context_.state().spared_before(ended_at))),
                    std::back_inserter(crossed));
  std::erase_if(crossed, [&](const Forgetting& forgetting) { return forgetting.at >= seq; });
  const bool if_new = kind == HoldChange::kHoldIfNew;
  if (if_new && std::ranges::none_of(crossed, [&](const Forgetting& forgetting) {
        return forgetting.before > change.entry.seq;
      }))
    return;
  holds_.add_hold(tag, holder, seq, trimmed_before, forgotten_before, if_new || last >= trimmed_before,
                  crossed);
  sample_hold(context_, holds_, tag, seq);
}

SeqNum HoldChanges::trim_point_of(Ordinal record) const {
  const auto logged = std::ranges::upper_bound(logged_points_, record, {}, &TrimPoint::end);
  return (logged != logged_points_.end() ? *logged : context_.state().trim_point_of(shard_, record)).before;
}

Offset HoldChanges::first_command(const TagKey& tag, Offset end) const {
  for (const Change& command : commands_) {
    if (command.entry.tag == tag) return std::min(command.offset, end);
  }
  return end;
}

bool HoldChanges::has_one_by_a_workflow(const TagKey& tag) const {
  return !with_records_.empty() && with_records_.back().entry.tag == tag &&
         with_renewing(with_records_.back().entry.holder, false) != wire::Holder::kProgram;
}

bool HoldChanges::has_hold(const TagKey& tag) const {
  return std::ranges::any_of(with_records_, [&](const Change& change) {
    return change.entry.tag == tag && change.entry.change == HoldChange::kHold;
  });
}

bool HoldChanges::will_be_held(const TagKey& tag, bool is_held) const {
  for (const Change& change : with_records_) {
    if (change.entry.tag == tag && change.entry.change != HoldChange::kHoldIfNew)
      is_held = change.entry.change == HoldChange::kHold;
  }
  return is_held;
}

bool HoldChanges::has_change(const TagKey& tag) const {
  return first_command(tag) != Offset::max() || std::ranges::any_of(with_records_, [&](const Change& change) {
           return change.entry.tag == tag && change.entry.change != HoldChange::kHoldIfNew;
         });
}

}  // namespace metalog::storage
