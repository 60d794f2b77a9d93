// Who shares a congested resource with whom.
#pragma once

#include <cstdint>

#include "common/base/hash.h"

namespace metalog {

// The clients whose tokens name one tenant, or that show one token without a name. It is the same at every
// engine. Without tokens, all are tenant zero.
enum class TenantId : uint64_t {};
// That of the engines' own dispatchers. No token gives it.
inline constexpr TenantId kDispatcherTenant{UINT64_MAX};

inline TenantId tenant_named(Bytes name) { return TenantId{secure_hash128(name, 0).low >> 1}; }

}  // namespace metalog
