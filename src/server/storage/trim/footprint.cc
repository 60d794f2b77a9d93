#include "server/storage/trim/footprint.h"

namespace metalog::storage {
namespace {

constexpr uint64_t kSegmentsPerShare = 16;
// Smaller files would come and go faster than the disk can name them.
constexpr uint64_t kLeastSegmentBytes = kMiB;
// A longer log takes longer to measure, and changes by a smaller part meanwhile.
constexpr Duration kMeasureGapPerSegment = 100us;

}  // namespace

std::vector<wire::KeptBytes> kept_after_trims(std::vector<SegmentUse> segments, SeqNum trimmed_before) {
  std::erase_if(segments, [&](const SegmentUse& segment) { return segment.freed_by <= trimmed_before; });
  std::ranges::sort(segments, {}, &SegmentUse::freed_by);
  uint64_t bytes = 0;
  for (const SegmentUse& segment : segments) bytes += segment.size_bytes;
  std::vector<wire::KeptBytes> kept;
  size_t next = 0;
  for (size_t i = 0; i < segments.size(); ++i) {
    bytes -= segments[i].size_bytes;
    if (i < next || (i + 1 < segments.size() && segments[i + 1].freed_by == segments[i].freed_by)) continue;
    kept.push_back({segments[i].freed_by, bytes});
    next = i + 1 + i / 2;
  }
  return kept;
}

void Footprint::limit_segments(size_t replicas) {
  const State& state = context_.state();
  const uint64_t size_bytes = state.policy().retention.size_bytes;
  const uint64_t share_bytes = size_bytes / state.shard_count() * replicas;
  context_.log.limit_segments(
      size_bytes == 0 ? SIZE_MAX : std::max(kLeastSegmentBytes, share_bytes / kSegmentsPerShare));
}

const std::vector<wire::KeptBytes>& Footprint::kept() {
  if (context_.state().policy().retention.size_bytes == 0) {
    kept_.clear();
  } else if (context_.env.now >= measure_at_) {
    std::vector<SegmentUse> segments = context_.log.segment_uses(needed_until_);
    measure_at_ = context_.env.now + std::ssize(segments) * kMeasureGapPerSegment;
    kept_ = kept_after_trims(std::move(segments), context_.state().trims().before);
  }
  return kept_;
}

}  // namespace metalog::storage
