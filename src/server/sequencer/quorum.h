// Which of a shard's replicas are enough for a cut.
#pragma once

#include <algorithm>
#include <map>

#include "server/ordering/state.h"

namespace metalog {

// Whether those that `count` are more than f. A moving replica and its successor may share a failure domain,
// and be lost together. So a domain then counts for at most f, unless the shard has too few domains anyway.
bool is_quorum(const State& state, ShardId shard, const std::predicate<Address> auto& counts) {
  const std::vector<Address>& replicas = state.shard(shard).replicas;
  const size_t f = state.f();
  const auto spread = [&](const auto& is_chosen) {
    std::map<Bytes, size_t> in_domain;
    size_t total = 0;
    for (const Address replica : replicas) {
      const Bytes domain = state.member_at(replica)->domain;
      if (is_chosen(replica) && (domain.empty() || ++in_domain[domain] <= f)) ++total;
    }
    return total;
  };
  const size_t usual = full_replica_count(f);
  if (f > 0 && replicas.size() > usual && spread([](Address) { return true; }) >= usual)
    return spread(counts) > f;
  return static_cast<size_t>(std::ranges::count_if(replicas, counts)) > f;
}

}  // namespace metalog
