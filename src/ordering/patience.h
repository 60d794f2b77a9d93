#pragma once

#include <algorithm>

#include "base/backoff.h"
#include "base/types.h"

namespace metalog {

// How long to wait for an answer before asking again, learned from round trips as TCP does. It stretches
// under load, so that retries don't add to it.
class Patience {
 public:
  Patience(Duration least, Duration most) : least_(least), most_(most) {}

  void observe(Duration round_trip) {
    const Duration error = std::min(round_trip, 2 * wait()) - mean_;
    mean_ += error / 16;
    // Answers come in batches with one round trip, which would soon make any delay look steady.
    const Duration surprise = std::chrono::abs(error) - deviation_;
    deviation_ += surprise / (surprise > Duration() ? 16 : 1024);
  }
  Duration wait() const { return std::clamp(2 * mean_ + 4 * deviation_, least_, most_); }
  // Doubled for each try that went unanswered.
  Duration wait(unsigned failures) const { return std::min(doubled(wait(), failures, 10), most_); }

 private:
  Duration least_;
  Duration most_;
  Duration mean_{};
  Duration deviation_{};
};

}  // namespace metalog
