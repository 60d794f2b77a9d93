// The highest value of the last few seconds, roughly: a lower one replaces it once it is that old.
#pragma once

#include "common/base/types.h"

namespace metalog::dispatcher {

class RecentPeak {
 public:
  void note(uint32_t value, Time now) {
    if (value < peak_ && now < forget_at_) return;
    peak_ = value;
    forget_at_ = now + kMemory;
  }
  uint32_t value() const { return peak_; }

 private:
  static constexpr Duration kMemory = 10s;

  uint32_t peak_ = 0;
  Time forget_at_{};
};

}  // namespace metalog::dispatcher
