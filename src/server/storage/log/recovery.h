// Reads the log back at boot: the manifest, and then the chain of segments that follows it.
#pragma once

#include <vector>

#include "server/storage/log/drafts.h"
#include "server/storage/log/shared.h"

namespace metalog::wal {

struct Recovered {
  SegmentId next_segment = 0;
  FileId next_file = 0;
  std::vector<FileId> unused_files;
  DraftFile drafts;
  uint64_t scrub_block = 0;
};

// Blocks. Fills in `shared`. A crash or a full disk at any point leaves what gives the same result again.
// `expected` is as for Log::open.
Result<Recovered> recover(Shared& shared, const std::optional<SyncedLog>& expected);

}  // namespace metalog::wal
