#include "server/workflows/calls/throttle.h"

#include <algorithm>
#include <cmath>

namespace metalog::dispatcher {
namespace {

constexpr double kShrinkFactor = 0.85;
// Calls may take minutes, so after an outage their answers alone would open the window too slowly.
constexpr Duration kDoublingPeriod = 1s;
constexpr Duration kFirstPause = 10ms;
// Other dispatchers may have filled the platform, and one that backed off far would seldom find a gap.
constexpr Duration kLongestEarlyPause = 125ms;
constexpr Duration kPatience = 1500ms;
constexpr Duration kLongestPause = 1s;
constexpr Duration kCapacityMemory = 10s;
constexpr Duration kProofMemory = 2 * kPatience;

}  // namespace

double Throttle::grown(Time now) const {
  if (window_ >= limit_) return limit_;
  const auto doublings = std::clamp<int64_t>((now - refused_at_) / kDoublingPeriod, 0, 32);
  return std::min(std::ldexp(window_, static_cast<int>(doublings)), limit_);
}

Time Throttle::next_change(Time now) const {
  if (now < paused_until_) return paused_until_;
  return grown(now) < limit_ ? now + kDoublingPeriod - (now - refused_at_) % kDoublingPeriod : kNever;
}

bool Throttle::is_down() const { return pause_ == kLongestPause; }

void Throttle::on_refusal(Time now, size_t still_open) {
  window_ = std::clamp(static_cast<double>(still_open), 1.0, grown(now));
  refused_at_ = now;
  if (still_open > 0) return;
  // Even one call at a time is too fast.
  shut_out_since_ = std::min(shut_out_since_, now);
  pause_ = now - shut_out_since_ < kPatience ? std::clamp(2 * pause_, kFirstPause, kLongestEarlyPause)
                                             : kLongestPause;
  pause_until(now + pause_);
  refused_at_ = now + pause_;
}

void Throttle::shrink(Time began, Time now) {
  if (began < shrunk_at_) return;
  shrunk_at_ = now;
  window_ = std::max(window_ * kShrinkFactor, 1.0);
}

void Throttle::on_other_answer() {
  if (pause_ < kFirstPause) window_ = std::min(window_ + 1 / window_, limit_);
  pause_ /= 2;
  shut_out_since_ = kNever;
}

void Throttle::on_served_call(Time now, size_t open) {
  served_at_ = now;
  if (open < most_served_ && now < most_served_at_ + kCapacityMemory) return;
  most_served_ = open;
  most_served_at_ = now;
}

void Throttle::on_error(Time now) {
  errors_since_ = now < error_at_ + kCapacityMemory ? std::min(errors_since_, now) : now;
  error_at_ = now;
}

void Throttle::on_served_retry(Time now) {
  errors_since_ = kNever;
  if (now < error_at_ + kProofMemory) proved_full_until_ = now + kProofMemory;
}

bool Throttle::may_be_full(Time now) const { return errors_since_ > now - kPatience; }

bool Throttle::tolerates_error(Time now, size_t still_open) const {
  return now < served_at_ + kPatience &&
         static_cast<double>(still_open) < kShrinkFactor * static_cast<double>(most_served_);
}

}  // namespace metalog::dispatcher
