// The request IDs that callers choose for signals, keys' operations and workflows. Each counts once for a
// day, whatever is trimmed or forgotten. See docs/protocol/holds.md.
#pragma once

#include <optional>
#include <string>

#include "common/wire/record.h"

namespace metalog::wire {

// An ID that a client draws for one call begins with this. Only that call can repeat it, and its date covers
// that, so it isn't remembered.
inline constexpr Bytes kDrawnIdPrefix = "$drawn/";

// In a cluster that has a name, a start's `key` is this and the name, and then a slash and the caller's own
// key if there is one.
inline constexpr Bytes kClusterKeyPrefix = "$cluster/";

// What a shard remembers of the record, if anything. A start's own key is part of that, since the same ID
// with another key is new work. An erased record has lost its data, and so counts if it may have had such an
// ID.
std::optional<std::string> chosen_id_of(const RecordView& record, bool is_erased = false);

}  // namespace metalog::wire
