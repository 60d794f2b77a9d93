// Limits how many requests an engine works on at once, when storage can't keep up. Otherwise the excess
// would queue in the sockets to the replicas, where it times out, is sent again and looks like a failure.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace metalog::engine {

class Throttle {
 public:
  // From a request's first sending to a replica's answer.
  void observe(Time sent, Time now);
  // Call it every turn, with how many requests are being worked on.
  void adjust(Time now, size_t active);

  size_t limit() const { return limit_; }
  Time next_adjustment() const { return adjust_at_; }

 private:
  static constexpr size_t kOpen = 1 << 20;

  Duration distance() const { return std::min(shortest_, shortest_before_); }

  size_t limit_ = kOpen;
  Time adjust_at_;
  Time last_turn_;
  size_t slow_ = 0;  // Answers since the last adjustment.
  size_t quick_ = 0;

  // The shortest round trip of this period and of the last. That much is distance, and no queue.
  Duration shortest_ = Duration::max();
  Duration shortest_before_ = Duration::max();
  Time period_ends_;
};

}  // namespace metalog::engine
