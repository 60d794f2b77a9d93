#pragma once

#include <algorithm>

#include "common/base/types.h"

namespace metalog::wire {

// A reading of its maker's clock that a peer echoes, so that the maker learns the round trip. It wraps after
// 71 minutes, and means nothing to anyone else.
struct Timestamp {
  static constexpr Duration kGrain = 1us;

  static Timestamp of(Time time) { return {static_cast<uint32_t>(time.time_since_epoch() / kGrain)}; }
  Timestamp operator+(Duration later) const { return {micros + static_cast<uint32_t>(later / kGrain)}; }
  Duration age(Time now) const { return kGrain * std::max(static_cast<int32_t>(of(now).micros - micros), 0); }

  uint32_t micros = 0;
};

}  // namespace metalog::wire
