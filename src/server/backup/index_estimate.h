// How much room the index of a restored log will take, which a loop builds at its first start.
#pragma once

#include <vector>

#include "common/wire/batch.h"
#include "server/ordering/state.h"

namespace metalog::backup {

// It errs on the high side.
class IndexEstimate {
 public:
  // The State must outlive this.
  IndexEstimate(ClusterId cluster, const State& state);

  // The batch has been found sound.
  void add(const Batch& batch);
  uint64_t size_bytes() const { return size_bytes_; }

 private:
  void add_posting(Bytes tag, ShardId shard);

  const State& state_;
  const TagHasher hasher_;
  std::vector<TagKey> recent_tags_;  // By their hashes.
  uint64_t size_bytes_ = 0;
};

}  // namespace metalog::backup
