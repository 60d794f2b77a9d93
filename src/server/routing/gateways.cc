#include "server/routing/gateways.h"

#include <algorithm>

namespace metalog {

Gateways::Gateways(const State& state, Address relay, uint32_t from_relays) {
  size_t loops = 0;
  for (const Member& member : state.members()) {
    if (member.role != Role::kRelay) continue;
    if (member.address() == with_loop(relay, 0)) rank_ = loops + loop_of(relay);
    loops += member.loops;
  }
  if (loops < from_relays) rank_.reset();
}

// A group's shards list its members in different orders, and must all get the same gateway.
Address Gateways::to(const ShardState& shard) const {
  const std::vector<Address>& replicas = shard.replicas;
  if (!rank_ || replicas.empty()) return {};
  const auto place = static_cast<ptrdiff_t>(*rank_ % replicas.size());
  const auto gateway = std::ranges::find_if(replicas, [&](Address replica) {
    return std::ranges::count_if(replicas, [&](Address other) { return other < replica; }) == place;
  });
  return gateway == replicas.end() ? Address() : *gateway;
}

}  // namespace metalog
