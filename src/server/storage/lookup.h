#pragma once

#include <cstdint>

namespace metalog {

// No disk read blocks a loop. A lookup that needs one starts it and says kWait, and its caller asks again,
// from the beginning, after `loads_finished` has changed. What was loaded stays long enough for that.
enum class Lookup : uint8_t {
  kReady,
  kWait,
  kDamaged,  // Never the same as "not there".
};

// What can't be read in so many attempts counts as damaged.
inline constexpr int kReadAttempts = 4;

// Some bytes of one batch in this loop's log. Positions only grow, also across restarts.
struct Location {
  uint64_t position = 0;
  uint32_t size_bytes = 0;
};

}  // namespace metalog
