// The settings by which data is deleted or moved. Each sequencer has its own in its file, and the metalog
// decides which apply, so that it doesn't matter who leads.
#pragma once

#include <string>
#include <vector>

#include "common/base/types.h"

namespace metalog {

// Zero means no limit.
struct Retention {
  bool operator==(const Retention&) const = default;

  Duration age{};
  uint64_t size_bytes = 0;  // Of the whole log, counting one replica.
  Duration forget_age{};
};

// Keeps a shard on these storage nodes, and shards without a pin off them.
struct Pin {
  bool operator==(const Pin&) const = default;

  ShardId shard = 0;
  std::vector<std::string> nodes;  // Sorted.
};

struct Policy {
  bool operator==(const Policy&) const = default;

  Retention retention;
  Duration rebuild_after = 60s;  // A replica that stays away this long is rebuilt on another node.
  std::vector<Pin> pins;         // By rising shard.
};

}  // namespace metalog
