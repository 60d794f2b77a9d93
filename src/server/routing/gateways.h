// If every relay wrote to every storage loop, that traffic would grow with the square of the cluster's size.
// So a relay reaches each group of replicas through one of them, its gateway. The gateway answers fetches
// itself, and passes appends to the primary in the frames that it sends there anyway.
// In a cluster without relays, the engine of each rack does the same.
#pragma once

#include "server/ordering/state.h"

namespace metalog {

namespace wire {

// From a relay to those whose requests it passes to storage. It replaces that relay's last one.
struct AvoidGateways {
  static constexpr uint8_t kType = 79;
  Address relay{};
  std::vector<Address> loops;
};

}  // namespace wire

// In the order of the members.
std::vector<Address> loops_of(const State& state, Role role);

// An engine loop's place among those of the configured engines, and how many failure domains they are in.
struct Rack {
  size_t rank = 0;
  size_t count = 0;
};

// The gateways of one loop of a relay or an engine.
class Gateways {
 public:
  Gateways() = default;
  Gateways(const State& state, Address relay, uint32_t from_relays);
  // It has none if the cluster has relays, or is small.
  Gateways(const State& state, Rack rack, uint32_t from_racks);

  bool any() const { return rank_.has_value(); }
  // Zero if the cluster has too few relays to load a group's members evenly.
  // It passes over the `avoided` ones, unless they are the whole group.
  Address to(const ShardState& shard, std::span<const Address> avoided = {}) const;

 private:
  std::optional<size_t> rank_;  // The relay's, among the relay loops.
};

}  // namespace metalog
