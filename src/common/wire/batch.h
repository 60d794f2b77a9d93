#pragma once

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog {

inline constexpr size_t kMaxBatchBytes = 3 * kMiB;

// The entries that a primary added to a shard's log in one go. A batch is never split or merged: it is
// sent, synced, ordered and killed whole.
struct Batch {
  Offset end() const { return first + count; }

  ShardId shard = 0;
  Epoch epoch;
  Offset first;
  uint32_t count = 0;
  Bytes entries;
};

}  // namespace metalog
