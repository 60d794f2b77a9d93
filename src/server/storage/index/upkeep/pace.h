// How quickly flushes and merges go. At full speed they come in bursts, and the log's syncs wait behind their
// writes. So they go a few times as fast as postings arrive, which in a catch-up holds nothing back.
// journal/pacing-the-index.md has the measurements.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/types.h"

namespace metalog::tag_index {

class Pace {
 public:
  // A step makes about one write, and takes under a millisecond of a core.
  static constexpr size_t kStepPostings = 8192;

  // Call it every turn, with a count of all postings so far.
  void note(Time now, uint64_t postings) {
    if (now < noted_at_ + kInterval) return;
    const Duration span = now - std::exchange(noted_at_, now);
    const double rate = static_cast<double>(postings - std::exchange(postings_, postings)) * 1s / span;
    rate_ += (rate - rate_) * std::min(1.0 * span / kMemory, 1.0);
  }

  // From the beginning of a step of so many postings to that of the next.
  Duration gap(size_t postings) const {
    if (rate_ < kIdleRate) return {};
    return std::chrono::round<Duration>(1s * static_cast<double>(postings) /
                                        std::max(kLead * rate_, kLeastRate));
  }

 private:
  static constexpr Duration kInterval = 100ms;
  static constexpr Duration kMemory = 400ms;
  static constexpr double kLead = 4;
  // These are postings a second. With next to none, as on a full disk, there is no sync to spare.
  static constexpr double kLeastRate = 1e6;
  static constexpr double kIdleRate = 1000;

  Time noted_at_{};
  uint64_t postings_ = 0;
  double rate_ = 0;
};

}  // namespace metalog::tag_index
