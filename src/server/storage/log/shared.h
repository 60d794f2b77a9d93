// What the log's parts have in common. Only the loop touches it, never a job.
#pragma once

#include <map>
#include <memory>

#include "common/actor/env.h"
#include "server/storage/log/batch_table.h"
#include "server/storage/log/block.h"
#include "server/storage/log/catalog.h"
#include "server/storage/log/layout.h"
#include "server/storage/log/log.h"
#include "server/storage/log/read_depth.h"

namespace metalog::wal {

// How long to leave a full disk alone.
inline constexpr Duration kRetryDelay = 50ms;

// Paces the caches. Callers that wait ask again in each round, and so use what they have got so far. What
// was used lately stays even if its cache is over its size, so a request of any size gets through.
struct Rounds {
  bool is_recent(uint64_t round) const { return round + 2 >= current; }

  uint64_t current = 0;
  uint64_t loads_finished = 0;
};

struct LoadedTable {
  std::shared_ptr<BatchTable> table;
  uint64_t used_round = 0;
};

struct Shared {
  // Nothing more is written or reported as durable.
  void fail(const Failure& failure);
  // To the system, and not only to the allocator. That takes milliseconds, so a job does it.
  void give_back(Blocks blocks);

  Env& env;
  const LogOptions options;
  Catalog catalog;
  size_t recent_bytes = options.recent_bytes + options.spare_bytes();
  Layout layout;
  uint64_t durable_position = 0;  // The end of a batch.
  // Those of all unsealed and recent segments, and some others.
  std::map<SegmentId, LoadedTable> tables;
  // The keys of the batches in this boot's unsealed segments. Null if a batch came without them.
  std::map<SegmentId, std::shared_ptr<std::vector<uint64_t>>> keys;
  std::vector<Segment> lost_at_boot;  // Their files are missing, and their tables have copies.
  // Files whose segments have been written anew. They go once a manifest without them is durable.
  std::vector<FileId> replaced_files;
  std::vector<std::string> notes;  // By shard.
  uint64_t purge_mark = kNoPurgeMark;
  Rounds rounds;
  PendingReads pending_reads;
  ReadDepth read_depth;
  uint64_t disk_reads = 0;  // Of entries.
  uint64_t disk_read_bytes = 0;
  bool failed = false;
  std::optional<Failure> bad_file;
};

}  // namespace metalog::wal
