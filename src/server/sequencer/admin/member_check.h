// What a node must be like, whether a configuration or a command describes it.
#pragma once

#include <optional>

#include "common/base/result.h"
#include "common/wire/member.h"

namespace metalog {

inline constexpr uint8_t kMaxLoops = 64;

// Letters, digits and "._-", so that it is safe in paths, logs and metrics.
Status check_node_name(Bytes name);
// Why it can't be a member, if it can't.
std::optional<std::string> flaw_of(const Member& member);

}  // namespace metalog
