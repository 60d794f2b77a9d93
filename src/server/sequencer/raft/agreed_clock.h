// What the sequencers' wall clocks last agreed on while all of them were heard, run on by the monotonic
// clock. It stands in for those that are away. Without it, one wrong clock of the two that are left is no
// minority.
#pragma once

#include "common/base/types.h"

namespace metalog::raft {

class AgreedClock {
 public:
  // Zero changes nothing.
  void set(uint64_t time_ms, Time now) {
    if (time_ms == 0) return;
    time_ms_ = time_ms;
    set_at_ = now;
  }
  // Zero if it was never set.
  uint64_t read_ms(Time now) const { return time_ms_ == 0 ? 0 : time_ms_ + (now - set_at_) / 1ms; }

 private:
  uint64_t time_ms_ = 0;
  Time set_at_{};
};

}  // namespace metalog::raft
