// Tells the loop about how much room one replica's held tags will need when a trim reaches them, and when
// they are released. Looking every record's tag up would slow the hot path, so it goes by samples that are
// even in bytes.
#pragma once

#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

// Call it for the postings that settle. Those of one record stand together.
void sample_for_holds(const Log& log, Holds& holds, std::span<const TaggedPosting> settled);
// Call it for each hold that settles. With small records, a tag costs far more than its bytes in the log.
void sample_hold(const Context& context, Holds& holds, const TagKey& tag, SeqNum seq);

class HeldEstimate {
 public:
  HeldEstimate(Context& context, const ReplicaLog& replica_log)
      : context_(context), shard_(replica_log.shard()), history_(context, replica_log) {}
  HeldEstimate(const HeldEstimate&) = delete;
  ~HeldEstimate() { set({}, {}); }

  void poll();

 private:
  Lookup add_sample(const Sample& sample, const Hold& hold, HeldCost& cost);
  Lookup count_stored_tags();
  void set(const HeldCost& cost, std::vector<PassPlan::Sample> samples) {
    context_.held_disk.revise_estimate(std::exchange(cost_, cost), cost);
    context_.pass_plan.set_samples(shard_, std::move(samples));
  }

  Context& context_;
  const ShardId shard_;
  TagHistory history_;
  HeldCost cost_;
  uint64_t stored_tags_ = 0;                // The held ones,
  std::array<uint64_t, 3> counted_pass_{};  // as of the pass that this names.
  // It counts again once any of these is reached.
  Time due_time_{};
  uint64_t due_position_ = 0;
  SeqNum due_copied_forward_;
};

}  // namespace metalog::storage
