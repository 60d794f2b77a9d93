#include "server/storage/trim/pass_plan.h"

#include <algorithm>

namespace metalog::storage {
namespace {

// At this share of records of 300 bytes, a pass reads about two bytes for each that it frees.
constexpr double kLowShare = 1.0 / 8;
// Each pass looks at every held tag, and a shorter stretch has too few samples to judge by.
constexpr uint64_t kStretchesInALog = 8;
// Longer than it takes to free a stretch whose samples have gone.
constexpr Duration kBlindPatience = 30s;

}  // namespace

void PassPlan::set_samples(ShardId shard, std::vector<Sample> samples) {
  if (samples.empty()) return void(has_news_ |= samples_.erase(shard) > 0);
  samples_[shard] = std::move(samples);
  has_news_ = true;
}

SeqNum PassPlan::limit(SeqNum trimmed_before, uint64_t stored_bytes, Time now) {
  if (has_news_ || trimmed_before != trimmed_before_) revise(trimmed_before, stored_bytes, now);
  return is_costly_ ? goal_ : SeqNum::max();
}

void PassPlan::revise(SeqNum trimmed_before, uint64_t stored_bytes, Time now) {
  has_news_ = false;
  trimmed_before_ = trimmed_before;
  std::vector<Sample> trimmed;
  uint64_t sampled_bytes = 0;
  uint64_t kept_bytes = 0;
  uint64_t garbage_bytes = 0;
  uint64_t due_bytes = 0;  // That passes to the goal have yet to copy.
  for (const auto& [shard, samples] : samples_) {
    for (const Sample& sample : samples) {
      sampled_bytes += sample.size_bytes;
      if (sample.seq < goal_ && sample.is_kept) due_bytes += sample.size_bytes;
      if (sample.seq < goal_ || sample.seq >= trimmed_before) continue;
      trimmed.push_back(sample);
      (sample.is_kept ? kept_bytes : garbage_bytes) += sample.size_bytes;
    }
  }
  // A shard is sampled only while it has holds, so the rest of the log may be garbage that this can't see.
  blind_since_ = sampled_bytes < stored_bytes / 2 ? std::min(blind_since_, now) : kNever;
  is_costly_ = kept_bytes + due_bytes > cheap_bytes_ && blind_since_ > now - kBlindPatience;
  if (!is_costly_) return;

  // Once half of the log is garbage, a pass may copy as much as it frees.
  const double garbage = static_cast<double>(garbage_bytes) / static_cast<double>(sampled_bytes);
  const double most_share = std::max(kLowShare, 2 * garbage * garbage);
  std::ranges::sort(trimmed, {}, &Sample::seq);
  uint64_t stretch_bytes = 0;
  uint64_t copied_bytes = 0;
  for (const Sample& sample : trimmed) {
    stretch_bytes += sample.size_bytes;
    copied_bytes += sample.is_kept ? sample.size_bytes : 0;
    if (!sample.is_kept && stretch_bytes >= sampled_bytes / kStretchesInALog &&
        static_cast<double>(copied_bytes) <= most_share * static_cast<double>(stretch_bytes))
      goal_ = sample.seq + 1;
  }
}

}  // namespace metalog::storage
