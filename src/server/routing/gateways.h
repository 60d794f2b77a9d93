// If every relay wrote to every storage loop, that traffic would grow with the square of the cluster's size.
// So a relay reaches each group of replicas through one of them, its gateway. The gateway answers fetches
// itself, and passes appends to the primary in the frames that it sends there anyway.
#pragma once

#include "server/ordering/state.h"

namespace metalog {

// The gateways of one relay loop.
class Gateways {
 public:
  Gateways() = default;
  Gateways(const State& state, Address relay, uint32_t from_relays);

  // Zero if the cluster has too few relays to load a group's members evenly.
  Address to(const ShardState& shard) const;

 private:
  std::optional<size_t> rank_;  // The relay's, among the relay loops.
};

}  // namespace metalog
