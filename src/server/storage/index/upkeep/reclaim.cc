#include "server/storage/index/upkeep/reclaim.h"

namespace metalog::tag_index {
namespace {

// How many of `count` postings, spread evenly over [low, high], are in [from, to).
uint64_t share(uint64_t count, SeqNum low, SeqNum high, SeqNum from, SeqNum to) {
  from = std::max(from, low);
  if (count == 0 || from > high || to <= from) return 0;
  if (to > high) return count;
  return static_cast<uint64_t>(__uint128_t{count} * (to - from) / (__uint128_t{high - low} + 1));
}

SeqNum lowest_kept(const Part& part, const Trims& trims) {
  return std::max(trims.before, part.stats.min_kept);
}

}  // namespace

bool expired(const Part& part, const Checkpoint& checkpoint) {
  const Trims* trims = checkpoint.trims_of(part.space);
  // No tag's first kept record is below `before`, and a higher one only forgets more.
  return trims == nullptr ||
         (part.stats.max_seq < trims->before && trims->forgotten(part.stats.max_seq, trims->before));
}

uint64_t reclaimable_postings(const Run& run, const Checkpoint& checkpoint) {
  uint64_t total = 0;
  for (const Part& part : run.parts) {
    const PartStats& stats = part.stats;
    if (expired(part, checkpoint)) {
      total += stats.postings;
      continue;
    }
    const Trims& trims = *checkpoint.trims_of(part.space);
    total += share(stats.postings - stats.markers, stats.min_kept, stats.max_seq, {}, trims.before);
    total += share(stats.markers, stats.min_seq, stats.max_marker, stats.forgotten_before,
                   trims.forgotten_before());
  }
  return total;
}

bool may_keep_markers(const Part& part, const Trims& trims) {
  return !trims.forgettings.empty() && part.stats.max_seq >= trims.before &&
         lowest_kept(part, trims) <= trims.forgettings.back().at;
}

bool MarkerJudge::may_drop(const TagKey& tag, SeqNum marker, SeqNum next) const {
  if (tag == kWholeShard) return true;
  if (!trims_->forgotten(marker, next)) return false;
  return std::ranges::none_of(others_, [&](Part* part) {
    if (trims_->forgotten(marker, lowest_kept(*part, *trims_))) return false;
    const Section* section = part->section_with(tag);
    return section != nullptr && section->summary.tags.may_hold(tag_hash(tag));
  });
}

}  // namespace metalog::tag_index
