// Checks a client's requests. Nothing unchecked reaches a shard.
#pragma once

#include <optional>

#include "engine/clients.h"

namespace metalog::engine {

// If it passes, `first` is its first record.
std::optional<Refusal> fault_in(const wire::Append& request, RecordView& first);
std::optional<Refusal> fault_in(const wire::Read& request);

}  // namespace metalog::engine
