#include "server/storage/index/merge_policy.h"

#include <map>

#include "server/storage/index/reclaim.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kFanIn = 6;
// After a start or a stall more may be waiting, and one wide merge is cheaper than several.
constexpr size_t kMaxFanIn = 16;
// Until a merge ends, its postings take twice the memory and disk. So runs this large merge no further.
constexpr uint64_t kFinalPostings = uint64_t{1} << 27;
// A merge that only saves probes leaves room for a few generations' files.
constexpr uint64_t kReserveBytesPerPosting = 64;

size_t tier_of(uint64_t postings, uint64_t smallest) {
  size_t tier = 0;
  for (uint64_t bound = std::max<uint64_t>(smallest, 1); postings >= bound; bound *= kFanIn) ++tier;
  return tier;
}

MergePlan plan_for(const Runs& inputs, const Checkpoint& checkpoint, uint64_t reserve_bytes) {
  MergePlan plan{inputs, 0, 0, reserve_bytes};
  for (const auto& run : inputs) {
    const uint64_t kept = run->postings - reclaimable_postings(*run, checkpoint);
    plan.postings += run->postings;
    plan.size_bytes += static_cast<uint64_t>(__uint128_t{run->size_bytes()} * kept / run->postings);
  }
  return plan;
}

}  // namespace

MergePlan plan_merge(const Runs& idle, const Checkpoint& checkpoint, uint64_t oldest_generation,
                     size_t table_postings) {
  MergePlan best;
  const auto consider = [&](MergePlan plan) {
    if (best.inputs.empty() || plan.postings < best.postings) best = std::move(plan);
  };
  std::map<std::pair<uint64_t, size_t>, Runs> peers;
  for (const auto& run : idle) {
    // Waiting for most of a run to be trimmed keeps steady trimming cheap.
    if (3 * reclaimable_postings(*run, checkpoint) > 2 * run->postings)
      consider(plan_for({run}, checkpoint, 0));
    if (run->postings >= kFinalPostings) continue;
    const bool in_memory = run->generation >= oldest_generation;
    const size_t tier = tier_of(run->postings, in_memory ? table_postings / 256 : 2 * table_postings);
    Runs& alike = peers[{in_memory ? run->generation : 0, tier}];
    if (alike.size() < kMaxFanIn) alike.push_back(run);
  }
  for (const auto& [kind, runs] : peers) {
    if (runs.size() >= kFanIn) consider(plan_for(runs, checkpoint, table_postings * kReserveBytesPerPosting));
  }
  return best;
}

}  // namespace metalog::tag_index
