#include "server/storage/trim/footprint.h"

namespace metalog::storage {
namespace {

constexpr uint64_t kSegmentsPerUsage = 16;
// Smaller files would come and go faster than the disk can name them.
constexpr uint64_t kLeastSegmentBytes = kMiB;
// A longer log takes longer to measure, and changes by a smaller part meanwhile.
constexpr Duration kMeasureGapPerUsage = 10us;

struct Use {
  SeqNum trimmed_from;
  uint64_t size_bytes = 0;
};

// Thins the uses out to a few points. They are closest at the old end, where the next trim falls.
std::vector<wire::KeptBytes> kept_after_trims(std::vector<Use> uses) {
  std::ranges::sort(uses, {}, &Use::trimmed_from);
  uint64_t bytes = 0;
  for (const Use& use : uses) bytes += use.size_bytes;
  std::vector<wire::KeptBytes> kept;
  size_t next = 0;
  for (size_t i = 0; i < uses.size(); ++i) {
    bytes -= uses[i].size_bytes;
    if (i < next || (i + 1 < uses.size() && uses[i + 1].trimmed_from == uses[i].trimmed_from)) continue;
    kept.push_back({uses[i].trimmed_from, bytes});
    next = i + 1 + i / 2;
  }
  return kept;
}

}  // namespace

size_t segment_limit(const State& state, size_t replicas) {
  const uint64_t size_bytes = state.policy().retention.size_bytes;
  const uint64_t part_bytes = size_bytes / state.shard_count() * replicas;
  return size_bytes == 0 ? SIZE_MAX : std::max(kLeastSegmentBytes, part_bytes / kSegmentsPerUsage);
}

const std::vector<wire::KeptBytes>& Footprint::kept() {
  if (context_.state().policy().retention.size_bytes == 0) {
    kept_.clear();
  } else if (context_.env.now >= measure_at_) {
    const std::vector<LogUsage> usages = context_.log.usages();
    std::vector<Use> uses;
    for (const LogUsage& usage : usages) {
      const SeqNum trimmed_from = trimmed_from_(usage.shard, usage.first_batch_end);
      if (trimmed_from > context_.state().trims().before) uses.push_back({trimmed_from, usage.size_bytes});
    }
    kept_ = kept_after_trims(std::move(uses));
    measured_at_ = context_.state().index();
    measure_at_ = context_.env.now + std::ssize(usages) * kMeasureGapPerUsage;
  }
  return kept_;
}

}  // namespace metalog::storage
