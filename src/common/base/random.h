// A small seeded generator (SplitMix64). A seed gives the same numbers everywhere. Not for secrets.
#pragma once

#include <cstdint>

#include "common/base/types.h"

namespace metalog {

class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() {
    uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }
  // In [0, bound).
  uint64_t below(uint64_t bound) { return static_cast<uint64_t>((__uint128_t{next()} * bound) >> 64); }
  // In [0, 1).
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }

 private:
  uint64_t state_;
};

}  // namespace metalog
