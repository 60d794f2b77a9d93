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
  Time heard_at_{};
};

// On a machine of its own a loaded loop has cores to spare, and each hop between machines waits for one to
// wake. So a loop that has lately worked for a quarter of the time polls through the rest.
class LoadedPoll {
 public:
  bool allows() const { return credit_ > 0s; }

  void on_worked(Duration took) { add(kIdleForEachBusy * took); }
  void on_slept(Duration took) { credit_ = std::max(credit_ - took, std::min(credit_, -kMostCredit)); }
  // After each look. A long one has lost the core to other work, which a sleeper would have preempted.
  void on_polled(Duration took) { add(took > kLongestLook ? -kPenaltyFactor * took : -took); }

 private:
  static constexpr int kIdleForEachBusy = 3;
  static constexpr Duration kMostCredit = 20ms;
  static constexpr Duration kLongestLook = 1ms;
  static constexpr int kPenaltyFactor = 50;
  static constexpr Duration kMostDebt = 500ms;

  void add(Duration credit) { credit_ = std::clamp(credit_ + credit, -kMostDebt, kMostCredit); }

  Duration credit_ = -kMostCredit;
};

}  // namespace metalog
