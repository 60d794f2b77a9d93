// Checks a client's requests. Nothing unchecked reaches a shard.
#pragma once

#include <optional>

#include "engine/clients.h"

namespace metalog::engine {

std::optional<Refusal> fault_in(const wire::Append& request);
std::optional<Refusal> fault_in(const wire::Read& request);

}  // namespace metalog::engine
