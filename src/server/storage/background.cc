#include "server/storage/background.h"

#include <algorithm>
#include <utility>

namespace metalog::storage {
namespace {

constexpr Duration kPeriod = 20ms;
constexpr Duration kTolerableWaitInAPeriod = kPeriod / 10;
constexpr double kLeastShare = 0.1;
// Passes alone can use up the tenth, and a move would then take many minutes.
constexpr double kLeastShareInAMove = 0.25;
// Work that begins beside users finds its rate from below.
constexpr double kFirstShare = 0.2;
// The charges include other threads' work.
constexpr double kMostShare = 4;
constexpr double kKeptAfterAWait = 0.7;
constexpr double kGrowth = 0.01;
constexpr Duration kMostCredit = 2ms;
constexpr Duration kMostDebt = 30ms;
// To decrypt, write, settle and index it, and later to merge its postings.
constexpr Duration kCostOfACopiedByte = 3ns;
constexpr int64_t kTimesTheGrowth = 2;

Duration times(Duration duration, double factor) { return std::chrono::ceil<Duration>(duration * factor); }

}  // namespace

void Background::begin_turn(Time now, Users users, bool is_moving) {
  const Duration passed = now - std::exchange(now_, now);
  earn(times(std::min<Duration>(passed, 1s), share_));
  had_users_ |= users != Users::kAbsent;
  if (users == Users::kWaiting) users_waited_ += passed;
  if (now >= period_ends_) end_period(is_moving);
  may_work_ = credit_ >= 0s;
}

void Background::end_period(bool is_moving) {
  if (users_waited_ > kTolerableWaitInAPeriod) {
    share_ = std::max(std::min(share_, 1.0) * kKeptAfterAWait, is_moving ? kLeastShareInAMove : kLeastShare);
  } else {
    share_ = std::min(had_users_ ? share_ + kGrowth : 2 * share_, kMostShare);
  }
  if (had_users_ && !has_worked_) share_ = std::min(share_, kFirstShare);
  period_ends_ = now_ + kPeriod;
  users_waited_ = {};
  had_users_ = false;
  has_worked_ = credit_ < 0s;
}

Time Background::ready_at() const {
  return may_work_ ? now_ : now_ + std::min(times(-credit_, 1 / share_), kPeriod);
}

void Background::earn(Duration time) { credit_ = std::min(credit_ + time, kMostCredit); }

void Background::spend(Duration time) {
  credit_ = std::max(credit_ - time, -kMostDebt);
  has_worked_ |= credit_ < 0s;
  spent_ += time;
}

void Background::spend_on_copy(size_t size_bytes) {
  spend(static_cast<int64_t>(size_bytes) * kCostOfACopiedByte);
}

void Background::earn_by_growth(size_t size_bytes) {
  earn(kTimesTheGrowth * static_cast<int64_t>(size_bytes) * kCostOfACopiedByte);
}

}  // namespace metalog::storage
