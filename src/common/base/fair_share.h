// How tenants share something scarce, such as connections or memory, that can't be taken back from them.
#pragma once

#include <cstddef>

namespace metalog {

// Whether a tenant that holds `own` may take more, if that leaves `free` of the `limit`.
//
// A tenant must leave one unit free for each `held_for_each_free` that it holds. By that rule alone each
// would take most of what the last one left, and four would fill the budget. So in the part that one tenant
// can't reach, it must leave more the less there is. What n tenants leave then falls only with the root of n.
constexpr bool leaves_enough(size_t own, size_t free, size_t limit, double held_for_each_free) {
  const auto left = static_cast<double>(free);
  const double reserve = static_cast<double>(limit) / (held_for_each_free + 1);
  const double plenty = left < reserve ? left / reserve : 1;
  return static_cast<double>(own) / held_for_each_free <= left * plenty * plenty;
}

}  // namespace metalog
