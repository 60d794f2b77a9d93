// In a large cluster a relay reaches each group of replicas through one of them, its door. The door answers
// fetches itself, and passes appends to the primary in the frames that it sends there anyway. So a relay
// writes to a third as many peers. Engines choose, since they notice when a door doesn't work.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "ordering/state.h"

namespace metalog::engine {

class Doors {
 public:
  // They are used from this many relay loops on. Fewer would load a group's members unevenly.
  Doors(const State& state, uint32_t from_relays) : state_(state), from_relays_(from_relays) {}

  // `relay` is the one in use, or zero.
  void follow(Address relay);
  // Zero if the shard's primary is to be asked.
  Address open_door(ShardId shard, Time now) const;

  // For a replica that can't answer for this shard, as while it catches up.
  void shut_for_shard(ShardId shard, Time now);
  // For one that lost an append, or was overtaken by a copy that went straight to the primary.
  void shut(Address door, Time now);

 private:
  const State& state_;
  const uint32_t from_relays_;
  Address relay_{};
  MetaIndex members_index_;
  std::optional<size_t> rank_;  // The relay's, among the relay loops.
  std::vector<Time> shard_shut_until_;
  boost::unordered_flat_map<Address, Time> shut_until_;
};

}  // namespace metalog::engine
