#include "server/storage/holds/hold_fold.h"

namespace metalog::storage {

void HoldFold::add(const HoldPage& page) {
  auto end = page.ends.begin();
  auto give_up = page.give_ups.begin();
  const auto take_commands_before = [&](SeqNum record) {
    for (; end != page.ends.end() && *end < record; ++end) hold_.on_release(*end);
    for (; give_up != page.give_ups.end() && give_up->point <= record; ++give_up) {
      const SeqNum trimmed_before = std::min(give_up->before, give_up->trimmed_before);
      if (given_up_before_ < trimmed_before) hold_.on_late_give_up(trimmed_before);
      given_up_before_ = std::max(given_up_before_, give_up->before);
      if (hold_.was_renewed_since(give_up->point)) continue;
      waiting_ = {give_up->point, std::max(give_up->before, waiting_.value_or(*give_up).before)};
    }
  };
  for (const HoldEvent& event : page.events) {
    take_commands_before(event.seq);
    if (waiting_ && is_renewing(event.holder)) {
      hold_.on_give_up(waiting_->point, waiting_->before);
      waiting_.reset();
    }
    if (event.holds() && hold_.on_hold(event.seq, event.floor, event.forgotten_before, event.holder))
      crossed_beginning_ = event.kind == HoldEvent::Kind::kCrossedHold ? event.seq : SeqNum();
    if (event.seq == hold_.began_by()) given_up_before_ = event.floor;
    if (event.kind == HoldEvent::Kind::kRelease) hold_.on_release(event.seq);
  }
  take_commands_before(SeqNum::max());
  for (const DatedEnd& dated : page.dated_ends) {
    const auto place = std::ranges::lower_bound(dated_ends_, dated);
    if (place == dated_ends_.end() || *place != dated) dated_ends_.insert(place, dated);
  }
}

Hold HoldFold::at_trim(SeqNum trimmed_before) const {
  Hold hold = hold_;
  if (waiting_) hold.on_give_up(waiting_->point, waiting_->before);
  hold.on_trim(trimmed_before);
  // A replica that settles an end late may date it past a trim that came only after the next hold.
  for (const auto& [ended_at, last] : dated_ends_) {
    if (last < hold.lost_below()) hold.on_passed_end(ended_at, last);
  }
  return hold;
}

}  // namespace metalog::storage
