// Decides when a loop polls instead of sleeping. journal/busy-polling.md has the measurements.
//
// Waking an idle core takes longer than most hops of a lone request. So a loop that awaits its disk or an
// answer stays awake. It pays for that with time that it has lately spent in long sleeps. Under load there
// are few, since every loop hears of every cut, and then polling would only take the cores from work.
#pragma once

#include <algorithm>

#include "common/base/types.h"

namespace metalog {

class BusyPoll {
 public:
  // For a loop that awaits something.
  bool allows(Time now) const { return credit_ > 0s && now < heard_at_ + kLongestPoll; }

  // After each look.
  void on_polled(Time began, Time ended, bool heard) {
    total_ += ended - began;
    credit_ -= ended - began;
    // A slow disk or a distant peer will be slow again. And on a core that others want, a loop that polls
    // waits for its next time slice, where one that sleeps is run at once.
    if (ended - began > kLongestLook || (!heard && ended >= heard_at_ + kLongestPoll)) {
      credit_ = -penalty_;
      penalty_ = std::min(2 * penalty_, kMostPenalty);
    } else if (heard) {
      penalty_ = std::max(penalty_ - penalty_ / kSuccessesForAFailure, kLeastPenalty);
    }
    if (heard) heard_at_ = ended;
  }

  void on_slept(Time began, Time ended, bool heard) {
    // Arrivals are random, so a loop under moderate load also sleeps long now and then. It must earn nothing.
    const Duration earned = std::max(ended - began - kLongSleep, Duration()) - (ended - began) / 3;
    credit_ = std::clamp(credit_ + earned, std::min(credit_, -kMostCredit), kMostCredit);
    if (heard) heard_at_ = ended;
  }

  Duration total() const { return total_; }

 private:
  static constexpr Duration kLongestPoll = 1500us;
  static constexpr Duration kLongestLook = 400us;
  static constexpr Duration kLongSleep = 1500us;
  // Enough for a short workflow's steps in a row.
  static constexpr Duration kMostCredit = 25ms;
  static constexpr Duration kLeastPenalty = 2ms;
  static constexpr Duration kMostPenalty = 1s;
  static constexpr int kSuccessesForAFailure = 32;

  Duration credit_{};
  Duration penalty_ = kLeastPenalty;
  Duration total_{};
  Time heard_at_{};
};

}  // namespace metalog
