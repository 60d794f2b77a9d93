#include "server/storage/trim/refill_estimate.h"

namespace metalog::storage {
namespace {

// A refill must free at least this part of the room.
constexpr uint64_t kLeastGainPart = 10;
// A larger log takes longer to measure. It also takes longer to trim, and a needless refill costs more.
constexpr Duration kMeasureGap = 500ms;
constexpr Duration kMeasureGapPerGiB = 5ms;
constexpr Duration kPatience = 5s;
constexpr Duration kPatiencePerGiB = 1s;

}  // namespace

bool RefillEstimate::would_fit() {
  const Log& log = context_.log;
  const Time now = context_.env.now;
  const auto size_gib = static_cast<int64_t>(log.stored_bytes() / kMiB / kKiB);
  if (!log.full()) {
    fits_since_ = kNever;
  } else if (now >= measure_at_) {
    measure_at_ = now + kMeasureGap + size_gib * kMeasureGapPerGiB;
    const bool has_freed = log.stored_bytes() < std::exchange(stored_bytes_, log.stored_bytes());
    const uint64_t room_bytes = std::min(log.room_bytes(), stored_bytes_);
    const bool fits = needed_bytes() < room_bytes - room_bytes / kLeastGainPart;
    fits_since_ = fits && !has_freed ? std::min(fits_since_, now) : kNever;
  }
  return fits_since_ != kNever && now - fits_since_ >= kPatience + size_gib * kPatiencePerGiB;
}

uint64_t RefillEstimate::needed_bytes() const {
  Log& log = context_.log;
  uint64_t kept_bytes = log.stored_bytes() - std::min(log.stored_bytes(), log.measured_bytes());
  uint64_t trimmed_bytes = 0;
  for (const LogUsage& usage : log.usages())
    (usage.end > peers_begin_(usage.shard) ? kept_bytes : trimmed_bytes) += usage.size_bytes;

  uint64_t entries = 0;
  uint64_t lacking_entries = 0;
  for (ShardId id = 0; id < context_.state().shard_count(); ++id) {
    const ShardState& shard = context_.state().shard(id);
    if (!shard.has_replica(context_.env.self)) continue;
    const Span span = log.span(id);
    entries += span.end - span.begin;
    lacking_entries += shard.ordered.length - std::min(shard.ordered.length, span.end);
  }
  // The entries that it lacks are taken to be as large as its own. If they are larger, it ends up full again.
  const uint64_t lacking_bytes =
      lacking_entries * ((kept_bytes + trimmed_bytes) / std::max<uint64_t>(entries, 1));
  return kept_bytes + lacking_bytes + std::min(trimmed_bytes, context_.held_disk.cost().uncopied_bytes);
}

}  // namespace metalog::storage
