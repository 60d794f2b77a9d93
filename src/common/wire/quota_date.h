#pragma once

#include <cstdint>

namespace metalog::wire {

// If a QuotaCommand's `if_version` has this bit, later changes of other tenants' quotas needn't make it fail.
inline constexpr uint64_t kOfOwnTenant = uint64_t{1} << 63;

}  // namespace metalog::wire
