// Several readers divide the log between them by the records' home tags.
#pragma once

#include "common/wire/tag.h"

namespace metalog {

inline constexpr uint32_t kMaxShares = 4096;

// One of `count` equal shares. The tags are laid in a row, shard after shard, and the row is cut evenly. So a
// reader asks only its own few shards, and only those at the two ends have anything to leave out.
struct Share {
  bool operator==(const Share&) const = default;

  bool is_valid() const { return index < count && count <= kMaxShares; }
  bool has(const TagKey& tag, ShardId home, ShardId shards) const {
    return ((uint64_t{home} << 32 | tag.high >> 32) * count / shards) >> 32 == index;
  }
  // The shards that may have its tags are [first_shard, end_shard).
  ShardId first_shard(ShardId shards) const { return static_cast<ShardId>(uint64_t{index} * shards / count); }
  ShardId end_shard(ShardId shards) const {
    return static_cast<ShardId>(((uint64_t{index} + 1) * shards + count - 1) / count);
  }

  uint32_t index = 0;
  uint32_t count = 1;
};

}  // namespace metalog
