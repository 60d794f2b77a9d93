// Who shares a congested resource with whom.
#pragma once

#include <cstdint>

namespace metalog {

// The clients whose tokens name one tenant, or that show one token without a name. It is the same at every
// engine. Without tokens, all are tenant zero.
enum class TenantId : uint64_t {};
// That of the engines' own dispatchers. No token gives it.
inline constexpr TenantId kDispatcherTenant{UINT64_MAX};

}  // namespace metalog
