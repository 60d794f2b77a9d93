// What a primary and its successor send each other about tag pages, from the third cluster version on. Each
// opens with its shard and ends with a Stamp, as in replica/messages.h.
#pragma once

#include "server/storage/pages/page_types.h"
#include "server/storage/replica/stamp.h"

namespace metalog::storage {

struct KeyedSlot {
  uint64_t key = 0;
  PageSlot slot;
};

// Some of the primary's slots, and all its files, which have what those name.
struct PageRound {
  static constexpr uint8_t kType = 161;
  ShardId shard = 0;
  Epoch epoch;
  uint64_t round = 0;  // It rises within the epoch.
  // The slots were true at this position and entry of the metalog.
  PagePosition position;
  MetaIndex applied;
  uint64_t current_pages = 0;  // How many slots it has. Those that are behind mostly only lag, and count.
  bool is_whole = false;       // With the rounds that were taken, this has all its slots.
  std::vector<PageFile> files;
  std::vector<KeyedSlot> slots;
  Stamp stamp{};
};

struct PageRoundDone {
  static constexpr uint8_t kType = 162;
  ShardId shard = 0;
  Epoch epoch;
  uint64_t round = 0;
  bool took_slots = false;  // It has the files either way.
  uint64_t pages = 0;       // How many slots it has now.
  Stamp stamp{};
};

struct PullPages {
  static constexpr uint8_t kType = 163;
  ShardId shard = 0;
  PageFile file;  // Its size is the asker's.
  uint32_t size_bytes = 0;
  Stamp stamp{};
};

struct PulledPages {
  static constexpr uint8_t kType = 164;
  ShardId shard = 0;
  PageFile file;        // The request's.
  uint64_t purged = 0;  // The blocks have no data of so many erasures.
  Bytes blocks;         // Empty if the sender has lost them.
  Stamp stamp{};
};

}  // namespace metalog::storage
