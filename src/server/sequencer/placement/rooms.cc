#include "server/sequencer/placement/rooms.h"

namespace metalog {
namespace {

// An easy fit leaves this part of the room free.
constexpr uint64_t kMarginPart = 10;

}  // namespace

Rooms::Rooms(const State& tip, const Progress& progress)
    : tip_(tip), progress_(progress), shard_bytes_(tip.shard_count()) {
  for (ShardId shard = 0; shard < tip.shard_count(); ++shard) {
    // A replica that has only just caught up may have measured a part, and a laggard keeps what is trimmed.
    for (const Address replica : tip.shard(shard).replicas) {
      if (progress.grade(shard, replica).copy >= Copy::kRecent)
        shard_bytes_[shard] = std::max(shard_bytes_[shard], stored_bytes(shard, replica));
    }
    for (const Address replica : tip.shard(shard).replicas) reserve(shard, replica);
  }
}

uint64_t Rooms::stored_bytes(ShardId shard, Address loop) const {
  const std::optional<wire::Room>& room = progress_.loop(loop).room;
  if (!room) return 0;
  const auto found = std::ranges::lower_bound(room->shards, shard, {}, &wire::ShardBytes::shard);
  return found != room->shards.end() && found->shard == shard ? found->bytes : 0;
}

void Rooms::reserve(ShardId shard, Address loop) {
  reserved_bytes_[loop] += shard_bytes_[shard] - std::min(shard_bytes_[shard], stored_bytes(shard, loop));
}

Fit Rooms::fit(ShardId shard, Address loop) const {
  const std::optional<wire::Room>& room = progress_.loop(loop).room;
  if (!room) return Fit::kEasy;
  uint64_t room_bytes = room->room_bytes;
  uint64_t needed_bytes = shard_bytes_[shard];
  for (uint8_t i = 0; i < tip_.member_at(loop)->loops; ++i) {
    const Address sharer = with_loop(loop, i);
    const std::optional<wire::Room>& its = progress_.loop(sharer).room;
    if (!its || (sharer != loop && !room->shares_disk)) continue;
    if (sharer != loop) room_bytes += its->stored_bytes;
    const auto reserved = reserved_bytes_.find(sharer);
    needed_bytes += its->stored_bytes + (reserved == reserved_bytes_.end() ? 0 : reserved->second);
  }
  if (needed_bytes > room_bytes) return Fit::kNone;
  return needed_bytes > room_bytes - room_bytes / kMarginPart ? Fit::kTight : Fit::kEasy;
}

}  // namespace metalog
