// Which of a shard's replicas are enough for a cut. Failover, moves and the status go by the same rule.
#pragma once

#include <algorithm>
#include <map>

#include "server/ordering/state.h"

namespace metalog {

// How many of the shard's replicas `count`, if no failure domain counts for more than f.
size_t count_across_domains(const State& state, ShardId shard, const std::predicate<Address> auto& counts) {
  std::map<Bytes, size_t> in_domain;
  return std::ranges::count_if(state.shard(shard).replicas, [&](Address replica) {
    const Bytes domain = state.member_at(replica)->domain;
    return counts(replica) && (domain.empty() || ++in_domain[domain] <= state.f());
  });
}

// Whether the shard has enough domains to do without any one. Newcomers can't stand in for it yet.
inline bool spans_domains(const State& state, ShardId shard, Address except = {}) {
  return count_across_domains(state, shard, [&](Address replica) {
           return replica != except && !state.shard(shard).is_newcomer(replica);
         }) >= full_replica_count(state.f());
}

// Whether those that `count` are more than f, newcomers aside. A moving replica and its successor may share a
// failure domain, and be lost together. So a domain then counts for at most f, unless the shard has too few
// domains anyway.
bool is_quorum(const State& state, ShardId shard, const std::predicate<Address> auto& counts) {
  const std::vector<Address>& replicas = state.shard(shard).replicas;
  const size_t f = state.f();
  const auto is_copy = [&](Address replica) {
    return !state.shard(shard).is_newcomer(replica) && counts(replica);
  };
  if (f > 0 && replicas.size() > full_replica_count(f) && spans_domains(state, shard))
    return count_across_domains(state, shard, is_copy) > f;
  return static_cast<size_t>(std::ranges::count_if(replicas, is_copy)) > f;
}

}  // namespace metalog
