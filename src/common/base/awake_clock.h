// A clock that nearly stands still while this process isn't running. Silence is measured by it, so a
// node that was paused or starved of CPU doesn't wake up and blame everyone else.
#pragma once

#include <algorithm>

#include "common/base/types.h"

namespace metalog {

class AwakeClock {
 public:
  explicit AwakeClock(Time real) : real_(real) {}

  void advance(Time real) {
    now_ += std::min(real - real_, kLongestStep);
    real_ = real;
  }
  Time now() const { return now_; }
  // The real time at which to wake for this deadline.
  Time wake_for(Time deadline) const {
    return real_ + (std::clamp(deadline, now_, now_ + kLongestSleep) - now_);
  }

 private:
  static constexpr Duration kLongestSleep = 25ms;
  static constexpr Duration kLongestStep = 35ms;

  Time real_;
  Time now_ = Time(1h);  // So that Time{} is long ago.
};

}  // namespace metalog
