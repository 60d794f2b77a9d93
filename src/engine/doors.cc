#include "engine/doors.h"

#include <algorithm>

namespace metalog::engine {
namespace {

constexpr Duration kShutFor = 1s;
constexpr Duration kShardShutFor = 250ms;

}  // namespace

void Doors::follow(Address relay) {
  if (relay == relay_ && members_index_ == state_.members_index()) return;
  relay_ = relay;
  members_index_ = state_.members_index();
  rank_.reset();
  shut_until_.clear();
  size_t loops = 0;
  for (const Member& member : state_.members()) {
    if (member.role != Role::kRelay) continue;
    if (member.address() == with_loop(relay, 0)) rank_ = loops + loop_of(relay);
    loops += member.loops;
  }
  if (from_relays_ == 0 || loops < from_relays_) rank_.reset();
}

Address Doors::open_door(ShardId shard, Time now) const {
  const std::vector<Address>& replicas = state_.shard(shard).replicas;
  if (!rank_ || replicas.empty()) return {};
  if (shard < shard_shut_until_.size() && now < shard_shut_until_[shard]) return {};
  // A group's shards list its members in different orders, and must all get the same door.
  const auto place = static_cast<ptrdiff_t>(*rank_ % replicas.size());
  const auto door = std::ranges::find_if(replicas, [&](Address replica) {
    return std::ranges::count_if(replicas, [&](Address other) { return other < replica; }) == place;
  });
  if (door == replicas.end()) return {};
  const auto shut = shut_until_.find(*door);
  return shut != shut_until_.end() && now < shut->second ? Address() : *door;
}

void Doors::shut_for_shard(ShardId shard, Time now) {
  shard_shut_until_.resize(state_.shard_count());
  shard_shut_until_[shard] = now + kShardShutFor;
}

void Doors::shut(Address door, Time now) { shut_until_[door] = now + kShutFor; }

}  // namespace metalog::engine
