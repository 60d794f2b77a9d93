// Checks a client's requests. Nothing unchecked reaches a shard.
#pragma once

#include <functional>
#include <optional>

#include "common/wire/hold.h"
#include "common/wire/scan.h"
#include "server/engine/clients.h"

namespace metalog::engine {

// Of the request's client. It is asked only where that matters.
using IsDispatcher = std::function<bool()>;

std::optional<Refusal> fault_in(const wire::DatedAppend& request, const IsDispatcher& is_dispatcher);
std::optional<Refusal> fault_in(const wire::Read& request);
std::optional<Refusal> fault_in(const wire::Scan& request);
std::optional<Refusal> fault_in(const wire::Release& request);

}  // namespace metalog::engine
