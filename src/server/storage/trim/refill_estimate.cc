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

void RefillEstimate::note_move() { moved_until_ = context_.env.now + 2 * kPatience; }

bool RefillEstimate::would_fit() {
  const Log& log = context_.log;
  const Time now = context_.env.now;
  const auto size_gib = static_cast<int64_t>(log.stored_bytes() / kMiB / kKiB);
  if (!log.full() && !crowds_out_a_rebuild(log.stored_bytes())) {
    fits_since_ = kNever;
  } else if (now >= measure_at_) {
    measure_at_ = now + kMeasureGap + size_gib * kMeasureGapPerGiB;
    const bool has_freed = log.stored_bytes() < std::exchange(stored_bytes_, log.stored_bytes());
    const uint64_t room_bytes = std::min(log.room_bytes(), stored_bytes_);
    const uint64_t needed = needed_bytes();
    const bool fits = log.full() ? needed < room_bytes - room_bytes / kLeastGainPart
                                 : needed + log.room_bytes() / kLeastGainPart < stored_bytes_ &&
                                       crowds_out_a_rebuild(needed);
    fits_since_ = fits && !has_freed ? std::min(fits_since_, now) : kNever;
  }
  // Otherwise the dead bytes may be those of a trim that is about to free them.
  const bool is_after_a_move = !log.full() && now < moved_until_;
  return fits_since_ != kNever &&
         now - fits_since_ >= (is_after_a_move ? kMeasureGap : kPatience + size_gib * kPatiencePerGiB);
}

bool RefillEstimate::crowds_out_a_rebuild(uint64_t live_bytes) const {
  const State& state = context_.state();
  const Log& log = context_.log;
  if (log.stored_bytes() < log.room_bytes() / 2 || state.version() < kSecondClusterVersion) return false;
  const size_t nodes = std::ranges::count(state.members(), Role::kStorage, &Member::role);
  return state.f() > 0 && nodes > full_replica_count(state.f()) &&
         log.stored_bytes() + live_bytes / (nodes - 1) > log.room_bytes() - log.room_bytes() / kLeastGainPart;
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
  return kept_bytes + lacking_bytes + std::min(trimmed_bytes, context_.held_disk.uncopied_bytes());
}

}  // namespace metalog::storage
