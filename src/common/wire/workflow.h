// What the cluster knows of workflows: the request IDs that concern their dispatchers, and two requests.
// docs/protocol/dispatcher.md has the whole.
#pragma once

#include "common/wire/client.h"

namespace metalog::wire {

inline constexpr Bytes kSignalPrefix = "signal/";
inline constexpr Bytes kWorkflowPrefix = "workflow/";
inline constexpr Bytes kResultId = "result";

// A user's signal, or one of the system's own. With kHoldIfNew, it is refused once its workflow has ended.
constexpr bool is_signal(Bytes id) {
  return id.starts_with(kSignalPrefix) || id.starts_with(kWorkflowPrefix);
}

// A shard also indexes such a record under its tag of notes.
constexpr bool is_note(Bytes id) { return is_signal(id) || id == kResultId; }

// It is answered with Done, whose result is the keys that may have signed a call of this prefix's function.
struct FunctionKeys {
  static constexpr uint8_t kType = 28;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  ShortBytes prefix;
};

// It is answered with Done, whose result is a Partitions.
struct ListPartitions {
  static constexpr uint8_t kType = 29;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
};

// A partition is the workflows of one shard. This never changes.
struct Partitions {
  ClusterId cluster{};
  std::vector<ShardId> slot_pattern;   // A tag's shard is at its slot, modulo the size.
  std::vector<std::string> note_tags;  // By shard.
};

}  // namespace metalog::wire
