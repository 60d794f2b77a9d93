// Tells the leader, for retention by size, how much room this loop's replicas would take after a trim. It
// never says too much, since the leader would then trim what the size should keep.
#pragma once

#include <functional>

#include "common/wire/report.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

// Space is freed in whole segments, so with a retention by size they are a small part of a loop's share of
// it.
size_t segment_limit(const State& state, size_t replicas);

class Footprint {
 public:
  // As Reclaimer::trimmed_from, for a shard. Zero if it has no replica here.
  using TrimmedFrom = std::function<SeqNum(ShardId, Offset)>;

  Footprint(Context& context, TrimmedFrom trimmed_from)
      : context_(context), trimmed_from_(std::move(trimmed_from)) {}

  void limit_segments(size_t replicas) {
    context_.log.limit_segments(segment_limit(context_.state(), replicas));
  }
  // Empty while the retention has no size.
  const std::vector<wire::KeptBytes>& kept();
  // The index of the State whose placement that went by.
  MetaIndex measured_at() const { return measured_at_; }

 private:
  Context& context_;
  const TrimmedFrom trimmed_from_;
  std::vector<wire::KeptBytes> kept_;
  MetaIndex measured_at_;
  Time measure_at_{};
};

}  // namespace metalog::storage
