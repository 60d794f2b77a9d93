// How well a storage loop keeps up with its users' requests. The leader compares the loops by it.
#pragma once

#include "common/base/types.h"
#include "common/wire/address.h"

namespace metalog::wire {

inline constexpr Duration kStrainInterval = 100ms;

// Of the time since the last one. A loop without requests sends none.
struct Strain {
  static constexpr uint8_t kType = 179;
  Address loop{};
  BootId boot{};
  uint64_t cost_per_second = 0;  // Of its requests, for each second that it didn't have to spare.
  uint8_t delayed_percent = 0;   // Of those, the ones that missed their turn or were marked as congested.
};

}  // namespace metalog::wire
