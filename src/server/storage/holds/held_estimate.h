// Tells the loop about how much of one replica's log is held, and so will need room when a trim reaches it.
// Looking every record's tag up would slow the hot path, so it goes by samples that are even in bytes.
#pragma once

#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

// Call it for the postings that settle. Those of one record stand together.
void sample_for_holds(const Log& log, Holds& holds, std::span<const TaggedPosting> settled);

class HeldEstimate {
 public:
  HeldEstimate(Context& context, const ReplicaLog& replica_log)
      : context_(context), shard_(replica_log.shard()), history_(context, replica_log) {}
  HeldEstimate(const HeldEstimate&) = delete;
  ~HeldEstimate() { set(0, {}); }

  void poll();

 private:
  void set(uint64_t bytes, std::vector<PassPlan::Sample> samples) {
    context_.held_disk.revise_estimate(std::exchange(bytes_, bytes), bytes);
    context_.pass_plan.set_samples(shard_, std::move(samples));
  }

  Context& context_;
  const ShardId shard_;
  TagHistory history_;
  uint64_t bytes_ = 0;
  // It counts again once any of these is reached.
  Time due_time_{};
  uint64_t due_position_ = 0;
  SeqNum due_copied_forward_;
};

}  // namespace metalog::storage
