#include "server/storage/index/upkeep/merge_policy.h"

#include <map>

#include "server/storage/index/upkeep/reclaim.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kFanIn = 6;
// After a start or a stall more may be waiting, and one wide merge is cheaper than several.
constexpr size_t kMaxFanIn = 16;
// Until a merge ends, its postings take twice the memory and disk. So runs this large merge no further.
constexpr uint64_t kFinalPostings = uint64_t{1} << 27;
constexpr uint64_t kMarkerRunRatio = 4;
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

// Waiting for most of a run to be trimmed keeps steady trimming cheap. Markers may never go, so they don't
// count against that.
bool is_worth_rewriting(const Run& run, const Checkpoint& checkpoint) {
  const uint64_t lasting = are_mostly_markers(run.markers, run.postings) ? 0 : run.markers;
  return 3 * reclaimable_postings(run, checkpoint) > 2 * (run.postings - lasting);
}

// A new tag costs a read in each large run of markers, so each is kept several times the size of the next.
Runs next_markers_to_merge(Runs runs) {
  std::ranges::stable_sort(runs, {}, &Run::postings);
  const auto pair = std::ranges::adjacent_find(runs, [](const auto& smaller, const auto& larger) {
    return larger->postings < kMarkerRunRatio * smaller->postings;
  });
  return pair == runs.end() ? Runs() : Runs(pair, pair + 2);
}

}  // namespace

MergePlan plan_merge(const Runs& idle, const Checkpoint& checkpoint, uint64_t oldest_generation,
                     size_t table_postings) {
  MergePlan best;
  const auto consider = [&](MergePlan plan) {
    if (best.inputs.empty() || plan.postings < best.postings) best = std::move(plan);
  };
  std::map<std::pair<uint64_t, size_t>, Runs> peers;
  Runs of_markers;
  for (const auto& run : idle) {
    if (is_worth_rewriting(*run, checkpoint)) consider(plan_for({run}, checkpoint, 0));
    if (run->generation < oldest_generation && are_mostly_markers(run->markers, run->postings)) {
      of_markers.push_back(run);
      continue;
    }
    if (run->postings >= kFinalPostings) continue;
    const bool in_memory = run->generation >= oldest_generation;
    const size_t tier = tier_of(run->postings, in_memory ? table_postings / 256 : 2 * table_postings);
    Runs& alike = peers[{in_memory ? run->generation : 0, tier}];
    if (alike.size() < kMaxFanIn) alike.push_back(run);
  }
  const uint64_t reserve_bytes = table_postings * kReserveBytesPerPosting;
  for (const auto& [kind, runs] : peers) {
    if (runs.size() < kFanIn) continue;
    // Trims make many small runs, and a merge that stays in their tier would soon be merged again.
    MergePlan plan = plan_for(runs, checkpoint, reserve_bytes);
    if (runs.size() == kMaxFanIn || plan.postings >= 2 * table_postings) consider(std::move(plan));
  }
  if (const Runs pair = next_markers_to_merge(std::move(of_markers)); !pair.empty())
    consider(plan_for(pair, checkpoint, reserve_bytes));
  return best;
}

}  // namespace metalog::tag_index
