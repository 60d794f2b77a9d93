// Holds are indexed like records. Each shard has further spaces in the index for them, which the index takes
// for shards of their own, so they are trimmed and dropped apart from the records' postings.
#pragma once

#include "server/storage/index/index.h"

namespace metalog::storage {

// The last four are those of the held file, and of the next one while that is written.
enum class HoldSpace : uint8_t { kEvents, kCommands, kRoster0, kCopies0, kRoster1, kCopies1, kCount };

// Stored in the index. It lies above every shard.
inline constexpr size_t kFirstHoldSpace = 4096;

inline ShardId space_of(ShardId shard, HoldSpace space) {
  CHECK(shard < kFirstHoldSpace);
  return static_cast<ShardId>(kFirstHoldSpace + shard * static_cast<size_t>(HoldSpace::kCount) +
                              static_cast<size_t>(space));
}

// For how far the shard's tags were erased. These lie above those of all holds.
inline ShardId erased_space_of(ShardId shard) {
  CHECK(shard < kFirstHoldSpace);
  return static_cast<ShardId>(kFirstHoldSpace * (1 + static_cast<size_t>(HoldSpace::kCount)) + shard);
}

// For the IDs that callers have chosen. These lie above all the others.
inline ShardId chosen_ids_space_of(ShardId shard) {
  return static_cast<ShardId>(erased_space_of(shard) + kFirstHoldSpace);
}

// Drops the shard's postings, and all that is indexed of its holds, erasures and chosen IDs.
inline void drop_from_index(Index& index, ShardId shard) {
  index.drop(shard);
  index.drop(chosen_ids_space_of(shard));
  index.drop(erased_space_of(shard));
  for (uint8_t space = 0; space < static_cast<uint8_t>(HoldSpace::kCount); ++space) {
    index.drop(space_of(shard, HoldSpace{space}));
  }
}

}  // namespace metalog::storage
