// What the parts of a PageStore and its users share.
#pragma once

#include <atomic>
#include <memory>

#include "common/base/types.h"

namespace metalog::storage {

struct PageOptions {
  bool are_enabled() const { return memory_bytes > 0; }

  size_t memory_bytes = 128 * kMiB;
  size_t head_bytes = 2300;    // A head's records go to a chunk at about this size.
  size_t stripe_bytes = kMiB;  // Two or more whole blocks.
  uint64_t most_bytes = UINT64_MAX;
  size_t most_files = 1024;          // All are open.
  Duration commit_interval = 1s;     // What has changed since the last commit is behind after a restart.
  Duration mirror_interval = 250ms;  // A failover finds behind what was written in about this long.
  // A restart or a failover finds a page behind unless it was written, but a wake's steps should share a
  // write.
  Duration write_delay = 500ms;
  // For the simulator: each answer from a page waits until the general path can confirm it.
  bool checks_every_answer = false;
  // Without this, the checks of short paths leave pages out.
  bool is_checked = true;
  // For the simulator too: any fetch makes a page and asks it first, as if no record were in memory.
  bool is_eager = false;
  // The room that the pages of all loops on this disk take. It may be null if there is one.
  std::shared_ptr<std::atomic<uint64_t>> disk_bytes{};
};

// Heads are soon replaced, so they don't share files with what lasts.
enum class PageStream : uint8_t { kBrief, kLasting };

// Of a piece among its shard's files.
struct PageAddress {
  bool operator==(const PageAddress&) const = default;

  uint32_t file = 0;  // Never zero. A later file has a higher number.
  uint32_t offset = 0;
  uint32_t size_bytes = 0;  // A little more than its content.
  uint32_t check = 0;       // So a stale file, or another replica's of that number, only fails a read.
};

struct PageSlot {
  bool operator==(const PageSlot&) const = default;

  PageAddress head;
  uint32_t oldest_chunk_file = 0;  // Zero if it has no chunk. Chunks are in lasting files.
  uint32_t chunk_bytes = 0;
  // If not, the head has all the tag's settled records. Either way its facts of the hold are true.
  bool behind = false;
};

struct PageFile {
  uint32_t number = 0;
  PageStream stream{};
  uint64_t id = 0;          // Random. Files that share it have the same bytes, but for a purge's zeros.
  uint64_t size_bytes = 0;  // That are on the disk.
};

// How far a replica has settled, as in ReplicaLog.
struct PagePosition {
  Offset settled;
  SeqNum through;
};

}  // namespace metalog::storage
