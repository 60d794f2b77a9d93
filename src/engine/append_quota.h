// Bounds the appends that one client has at storage, where other clients' requests queue behind them.
//
// An append stops counting after 50 to 100 ms. By then it waits for something other than a queue, such as a
// shard that is down, and mustn't hold up its client's appends to other shards.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace metalog::engine {

class AppendQuota {
 public:
  bool is_full(Time now) const {
    const uint32_t age = period_of(now) - period_;
    return (age <= 1 ? newer_bytes_ : 0) + (age == 0 ? older_bytes_ : 0) >= kBytes;
  }

  // Returns what leave() needs.
  uint32_t enter(Time now, size_t size_bytes) {
    if (const uint32_t age = period_of(now) - period_; age > 0) {
      older_bytes_ = age == 1 ? newer_bytes_ : 0;
      newer_bytes_ = 0;
      period_ += age;
    }
    newer_bytes_ += size_bytes;
    return period_;
  }

  void leave(uint32_t period, size_t size_bytes) {
    if (period == period_) newer_bytes_ -= size_bytes;
    if (period + 1 == period_) older_bytes_ -= size_bytes;
  }

 private:
  // About 4,000 small appends, which is enough to keep an engine busy.
  static constexpr size_t kBytes = 4 * kMiB;
  static constexpr Duration kPeriod = 50ms;

  static uint32_t period_of(Time now) { return static_cast<uint32_t>(now.time_since_epoch() / kPeriod); }

  uint32_t period_ = 0;
  size_t newer_bytes_ = 0;  // Entered in `period_`,
  size_t older_bytes_ = 0;  // and in the one before.
};

}  // namespace metalog::engine
