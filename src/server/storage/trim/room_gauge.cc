#include "server/storage/trim/room_gauge.h"

namespace metalog::storage {
namespace {

// A longer log takes longer to measure, and changes by a smaller part meanwhile.
constexpr Duration kMeasureGapPerUsage = 100us;
// Measuring loads every segment's table. Below this part of the room, a guess is good enough.
constexpr uint64_t kMeasuredFromPart = 4;

}  // namespace

void RoomGauge::tell(Address way) {
  Env& env = context_.env;
  if (env.now < tell_at_ || context_.state().version() < kSecondClusterVersion) return;
  if (env.now >= measure_at_) measure();
  env.send(way, room_);
  tell_at_ = env.now + wire::kRoomInterval;
}

void RoomGauge::measure() {
  Log& log = context_.log;
  const State& state = context_.state();
  room_ = {context_.env.self, context_.env.boot, log.room_bytes(), log.stored_bytes()};
  room_.shares_disk = room_.room_bytes != capacity_bytes_;

  std::map<ShardId, uint64_t> measured;
  uint64_t other_bytes = room_.stored_bytes;
  if (room_.stored_bytes > room_.room_bytes / kMeasuredFromPart) {
    const std::vector<LogUsage> usages = log.usages();
    for (const LogUsage& usage : usages) measured[usage.shard] += usage.size_bytes;
    other_bytes -= std::min(other_bytes, log.measured_bytes());
    measure_at_ = context_.env.now + std::ssize(usages) * kMeasureGapPerUsage;
  }
  if (room_.shares_disk) other_bytes += context_.held_disk.live_bytes() + context_.index.marker_bytes();

  // Those are divided by the shards' numbers of entries.
  const auto entries_of = [&](ShardId id) {
    return static_cast<double>(log.span(id).end - log.span(id).begin);
  };
  double entries = 1;
  for (ShardId id = 0; id < state.shard_count(); ++id) {
    if (!state.shard(id).has_replica(context_.env.self)) continue;
    room_.shards.push_back({id, measured[id]});
    entries += entries_of(id);
  }
  for (wire::ShardBytes& one : room_.shards)
    one.bytes += static_cast<uint64_t>(static_cast<double>(other_bytes) * entries_of(one.shard) / entries);
}

}  // namespace metalog::storage
