// Writes a slice of the ring as a run. It goes in short steps, each one job, so that it can be paced.
#pragma once

#include <optional>

#include "server/storage/index/files/checkpoint.h"
#include "server/storage/index/files/run_writer.h"
#include "server/storage/index/memory/sorted_slice.h"

namespace metalog::tag_index {

class Flush {
 public:
  // `slice` and `checkpoint` must outlive this. Shards that the checkpoint lacks are left out.
  Flush(const Slice& slice, const Checkpoint& checkpoint, const RunTarget& target)
      : slice_(slice), checkpoint_(checkpoint), writer_(target) {}

  // Blocks while it writes about this many postings.
  void step(size_t postings);
  // Set by the last step. The run is null if it would be empty.
  const std::optional<Result<std::shared_ptr<Run>>>& result() const { return result_; }

 private:
  const Slice& slice_;
  const Checkpoint& checkpoint_;
  RunWriter writer_;
  std::optional<SortedSlice> sorted_;
  Space space_ = 0;  // Of the open part.
  bool is_live_ = false;
  std::optional<Result<std::shared_ptr<Run>>> result_;
};

}  // namespace metalog::tag_index
