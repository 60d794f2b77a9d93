// Which blocks have lately been read from the disk for a peer's sake, and which are still to be. A loop's
// shards share its segments, so one reading serves them all.
#pragma once

#include <map>
#include <set>

#include "server/storage/log/format.h"

namespace metalog::wal {

class FreshReads {
 public:
  struct Blocks {
    SegmentId segment = 0;
    uint64_t first = 0;
    uint64_t end = 0;
  };

  // Whether they have been read at `since` or later. If not, they are wanted from now on.
  bool demand(const Blocks& blocks, Time since, Time now);
  // All that is wanted of the newest segment, since a short check of a log's end must not wait for a long
  // one.
  std::optional<Blocks> wanted() const;
  // For a front part of what was wanted at `started`.
  void on_read(const Blocks& blocks, Time started);
  void forget(SegmentId segment);

 private:
  struct Pass {
    Time began{};
    uint64_t first = UINT64_MAX;
    uint64_t next = 0;
    uint64_t end = 0;
  };

  std::map<SegmentId, Pass> passes_;
  std::set<SegmentId> unfinished_;
};

}  // namespace metalog::wal
