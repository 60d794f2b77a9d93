#include "server/routing/gateways.h"

#include <algorithm>

namespace metalog {

std::vector<Address> loops_of(const State& state, Role role) {
  std::vector<Address> loops;
  for (const Member& member : state.members()) {
    for (uint8_t loop = 0; member.role == role && loop < member.loops; ++loop)
      loops.push_back(member.address(loop));
  }
  return loops;
}

Gateways::Gateways(const State& state, Address relay, uint32_t from_relays) {
  const std::vector<Address> relays = loops_of(state, Role::kRelay);
  const auto found = std::ranges::find(relays, relay);
  if (found != relays.end() && relays.size() >= from_relays) rank_ = found - relays.begin();
}

Gateways::Gateways(const State& state, Rack rack, uint32_t from_racks) {
  if (rack.count >= from_racks && loops_of(state, Role::kRelay).empty() &&
      loops_of(state, Role::kStorage).size() >= 2 * from_racks)
    rank_ = rack.rank;
}

// A group's shards list its members in different orders, and must all get the same gateway.
Address Gateways::to(const ShardState& shard, std::span<const Address> avoided) const {
  const std::vector<Address>& replicas = shard.replicas;
  if (!rank_ || replicas.empty()) return {};
  const size_t count = replicas.size();
  const auto member = [&](size_t place) {
    const auto found = std::ranges::find_if(replicas, [&](Address replica) {
      return std::cmp_equal(std::ranges::count_if(replicas, [&](Address other) { return other < replica; }),
                            place % count);
    });
    return found == replicas.end() ? Address() : *found;
  };
  const auto is_avoided = [&](Address loop) { return std::ranges::find(avoided, loop) != avoided.end(); };
  const Address usual = member(*rank_);
  // The relays that leave one member spread over the others.
  for (size_t tries = 0; tries + 1 < count && is_avoided(usual); ++tries) {
    const Address other = member(*rank_ + 1 + (*rank_ / count + tries) % (count - 1));
    if (!is_avoided(other)) return other;
  }
  return usual;
}

}  // namespace metalog
