#include "server/storage/trim/room_gauge.h"

namespace metalog::storage {
namespace {

// A longer log takes longer to measure, and changes by a smaller part meanwhile.
constexpr Duration kMeasureGapPerUsage = 100us;
// Measuring loads every segment's table. Below this part of the room, a guess is good enough, and the
// bytes of shards that have left can wait for a trim.
constexpr uint64_t kMeasuredFromPart = 4;

void divide(uint64_t size_bytes, std::vector<wire::ShardBytes>& shards,
            const std::function<uint64_t(ShardId)>& entries_of) {
  double entries = 1;
  for (const wire::ShardBytes& one : shards) entries += static_cast<double>(entries_of(one.shard));
  for (wire::ShardBytes& one : shards)
    one.bytes += static_cast<uint64_t>(static_cast<double>(size_bytes) *
                                       static_cast<double>(entries_of(one.shard)) / entries);
}

}  // namespace

void RoomGauge::tell(Address way) {
  Env& env = context_.env;
  if (env.now < tell_at_) return;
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
    log.pack();
    const std::vector<LogUsage> usages = log.usages();
    for (const LogUsage& usage : usages) measured[usage.shard] += usage.size_bytes;
    other_bytes -= std::min(other_bytes, log.measured_bytes());
    measure_at_ = context_.env.now + std::ssize(usages) * kMeasureGapPerUsage;
  }

  for (ShardId id = 0; id < state.shard_count(); ++id) {
    if (state.shard(id).has_replica(context_.env.self))
      room_.shards.push_back({id, measured[id] + (room_.shares_disk ? held_bytes_(id) : 0)});
  }
  divide(other_bytes, room_.shards, [&](ShardId id) { return log.span(id).end - log.span(id).begin; });
  if (room_.shares_disk)
    divide(context_.index.marker_bytes(), room_.shards, [&](ShardId id) { return log.span(id).begin.value; });
}

}  // namespace metalog::storage
