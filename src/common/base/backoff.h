// Waits that double with each failure.
#pragma once

#include <algorithm>

#include "common/base/types.h"

namespace metalog {

constexpr Duration doubled(Duration first, unsigned failures, unsigned most_doublings) {
  return first * (int64_t{1} << std::min(failures, most_doublings));
}

// When to try something again: the wait doubles, up to a limit.
class Backoff {
 public:
  Backoff(Duration first, Duration longest) : wait_(first), longest_(longest) {}

  Time next() const { return next_; }
  void tried(Time now) {
    next_ = now + wait_;
    wait_ = std::min(2 * wait_, longest_);
  }

 private:
  Time next_{};
  Duration wait_;
  Duration longest_;
};

}  // namespace metalog
