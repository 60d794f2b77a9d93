// Decides how far a loop's replicas copy their held records forward while that is costly. A pass reads a
// whole block for each scattered record, and most held tags are released in the end. So it takes only the
// part of the trimmed log of which little is still held, and becomes less choosy as garbage grows. See
// journal/passes-that-wait.md.
#pragma once

#include <map>
#include <vector>

#include "common/base/types.h"

namespace metalog::storage {

class PassPlan {
 public:
  // It stands for so much of the log.
  struct Sample {
    SeqNum seq;
    uint64_t size_bytes = 0;
    bool is_kept = false;  // A pass would copy it.
  };

  // A pass that copies less than this never waits for the plan.
  explicit PassPlan(uint64_t cheap_bytes) : cheap_bytes_(cheap_bytes) {}

  uint64_t cheap_bytes() const { return cheap_bytes_; }
  // The shard's, from its copied forward point on.
  void set_samples(ShardId shard, std::vector<Sample> samples);
  // No pass should go past this number for now. It is SeqNum::max() if they may do as they like.
  SeqNum limit(SeqNum trimmed_before, uint64_t stored_bytes, Time now);

 private:
  void revise(SeqNum trimmed_before, uint64_t stored_bytes, Time now);

  const uint64_t cheap_bytes_;
  std::map<ShardId, std::vector<Sample>> samples_;
  bool has_news_ = false;
  SeqNum trimmed_before_;
  bool is_costly_ = false;
  // It only rises, and is the same for all shards, since a segment is freed once all of them have passed it.
  SeqNum goal_;
  Time blind_since_ = kNever;
};

}  // namespace metalog::storage
