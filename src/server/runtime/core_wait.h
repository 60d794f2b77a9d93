// Longer pauses for a loop that waits for its core in a flood, or while the cluster has extra work.
// journal/a-full-host.md has the measurements.
//
// A turn has a cost of its own, so a loop uses whatever time it gets on more and smaller turns. On a full
// host it takes that time from the other loops and from the functions. If it sleeps instead, all of them get
// by. At other times that would only slow down callers who wait for their answers.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/types.h"

namespace metalog {

class CoreWait {
 public:
  // The loop has lost its core for so long in a turn.
  void on_preempted(Duration wait) { waited_ += wait; }
  // A pause has ended so much later than it should have.
  void on_overslept(Duration by) { waited_ += std::max(by - kUsualWakeUp, Duration()); }

  // The time from one turn to the next, given that which the loop's load asks for.
  Duration period(Time now, Duration usual) {
    if (now >= reviewed_at_ + kReviewInterval) review(now);
    return usual < kLeastLoadedPeriod ? usual : std::max(usual, period_);
  }

 private:
  static constexpr Duration kUsualWakeUp = 100us;
  static constexpr Duration kReviewInterval = 50ms;
  static constexpr int kTimesTheTolerableWait = 6;
  // A loop with fewer messages uses too little of a core to be worth delaying.
  static constexpr Duration kLeastLoadedPeriod = 100us;
  static constexpr Duration kStep = 500us;
  static constexpr Duration kLongestPeriod = 2ms;

  void review(Time now) {
    const Duration passed = now - std::exchange(reviewed_at_, now);
    const bool is_short = kTimesTheTolerableWait * std::exchange(waited_, {}) > passed;
    period_ = is_short ? std::min(period_ + kStep, kLongestPeriod) : period_ * 7 / 8;
  }

  Duration waited_{};
  Duration period_{};
  Time reviewed_at_;
};

}  // namespace metalog
