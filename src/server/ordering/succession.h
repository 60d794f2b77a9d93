// The order in which a shard's replicas have its tag pages, and so in which fetches should try them.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "server/ordering/state.h"

namespace metalog {

using Succession = boost::container::small_vector<Address, 8>;

// It is the same under every primary, so a failover and the way back both stay within the first two.
//
// The first replica is the one that the placement means to lead. The others follow by their addresses, upward
// for half of the shards and downward for the rest, so that a lost node's shards go to more than one peer.
inline Succession order_of_succession(ShardId id, const ShardState& shard) {
  Succession order(shard.replicas.begin(), shard.replicas.end());
  if (order.empty()) return order;
  id % 2 == 0 ? std::ranges::sort(order) : std::ranges::sort(order, std::greater());
  std::rotate(order.begin(), std::ranges::find(order, shard.replicas.front()), order.end());
  return order;
}

}  // namespace metalog
