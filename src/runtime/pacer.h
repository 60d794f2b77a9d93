// Decides when a loop should let messages gather before its next turn.
//
// A turn's cost is mostly its wake-up and its system calls, whatever they carry. A loop that works less
// than a quarter of the time answers at once. Beyond that, it starts one turn a period, so that more load
// makes turns larger and not more frequent. The measure is the time that turns really take, so it suits
// fast and slow machines alike.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace metalog {

struct Pace {
  Duration period = 400us;    // Zero never pauses.
  uint8_t busy_percent = 25;  // A loop that works less than this answers at once.
};

class Pacer {
 public:
  explicit Pacer(Pace pace) : period_(pace.period), busy_percent_(pace.busy_percent) {}

  // Returns the earliest time for the next turn.
  Time after_turn(Time began, Time ended) {
    if (busy_percent_ == 0) return std::max(ended, began + period_);
    const Duration earned = std::min(ended - std::exchange(last_ended_, ended), 1000 * kBurst);
    credit_ = std::clamp(credit_ + earned - (ended - began) * 100 / busy_percent_, -kBurst, kBurst);
    return credit_ < 0ns ? std::max(ended, began + period_) : ended;
  }

 private:
  // How long it takes to notice that the load has come or gone.
  static constexpr Duration kBurst = 2ms;

  const Duration period_;
  const int busy_percent_;
  Duration credit_ = kBurst;
  Time last_ended_{};
};

// One client that waits for each answer can keep a loop busy too, and pausing would only slow it down. So
// while pauses gather next to nothing, only one in a while is let through, to notice when that changes.
class PauseYield {
 public:
  bool worth_pausing(Time now) const { return now >= next_trial_; }

  // For the turn that follows a pause.
  void note(uint64_t messages, Time now) {
    average_ += (static_cast<double>(std::min(messages, kMostCounted)) - average_) / 4;
    if (average_ < kLeastMessages) next_trial_ = now + kTrialInterval;
  }

 private:
  static constexpr double kLeastMessages = 4;
  static constexpr uint64_t kMostCounted = 64;
  static constexpr Duration kTrialInterval = 25ms;

  double average_ = 0;
  Time next_trial_{};
};

}  // namespace metalog
