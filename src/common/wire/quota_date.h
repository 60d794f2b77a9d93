#pragma once

#include <cstdint>

namespace metalog::wire {

// From cluster version 2 on, a QuotaCommand's `if_version` may have this bit. Then later changes of other
// tenants' quotas needn't make it fail.
inline constexpr uint64_t kOfOwnTenant = uint64_t{1} << 63;

}  // namespace metalog::wire
