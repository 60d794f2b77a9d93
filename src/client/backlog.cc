#include "client/backlog.h"

namespace metalog::client {
namespace {

// A call that has waited for longer is old.
constexpr Duration kPeriod = 250ms;
// A program that replaces each call that ends leaves no room for old ones, unless they have a share.
constexpr size_t kMostNewestInARow = 7;

}  // namespace

void Backlog::add(uint64_t call, Time now, Time deadline) {
  calls_.push_back({call, now, deadline});
  ++added_;
}

std::optional<uint64_t> Backlog::take_next(Time now) {
  while (!empty() && calls_.front().has_used_eighths(7, now)) calls_.pop_front();
  if (empty() || !window_.has_room()) return std::nullopt;
  if (now >= period_ends_) end_period(now);
  if (is_draining_ && now - calls_.back().since > kPeriod && !window_.has_spare_room(now))
    return std::nullopt;
  const bool newest =
      (is_draining_ || calls_.front().has_used_eighths(4, now)) && newest_in_a_row_ < kMostNewestInARow;
  newest_in_a_row_ = newest ? newest_in_a_row_ + 1 : 0;
  ++taken_;
  const uint64_t number = (newest ? calls_.back() : calls_.front()).number;
  newest ? calls_.pop_back() : calls_.pop_front();
  return number;
}

// The oldest calls' share makes a backlog shrink, unless its program replaces each call that ends. With
// hardly any new calls, the old ones are all the work there is.
void Backlog::end_period(Time now) {
  const bool shrinks = added_ < taken_ * 15 / 16;
  is_draining_ = shrinks && added_ > taken_ / 8 && now - calls_.front().since > kPeriod;
  added_ = taken_ = 0;
  period_ends_ = now + kPeriod;
}

}  // namespace metalog::client
