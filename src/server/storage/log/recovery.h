// Reads the log back at boot: the manifest, and then the chain of segments that follows it.
#pragma once

#include <vector>

#include "server/storage/log/old_tail.h"

namespace metalog::wal {

struct Recovered {
  SegmentId next_segment = 0;
  FileId next_file = 0;
  std::vector<FileId> unused_files;
  FoundTail tail;
  uint64_t scrub_block = 0;
  std::optional<Failure> unread_file;  // As the Log's.
  bool is_new = false;                 // The folder has none of a log's files.
};

// Blocks. Fills in `shared`, and makes what it has found durable, if the disk has room for that. It changes
// no byte of a segment or a draft. `expected` is as for Log::open.
Result<Recovered> recover(Shared& shared, const std::optional<SyncedLog>& expected);

}  // namespace metalog::wal
