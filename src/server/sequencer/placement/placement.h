// Which storage loops hold which shards. A shard's replicas are on different nodes, in as many failure
// domains as there are, and every loop gets about as much load as any other.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "server/ordering/state.h"
#include "server/sequencer/sequencer.h"

namespace metalog {

class Placement {
 public:
  // Both must outlive this.
  Placement(const std::vector<Member>& members, const std::vector<Pin>& pins);

  // `weight` is its shard's. A negative one takes the replica away.
  void add(Address replica, int weight);
  // The storage nodes that may hold this shard.
  std::vector<const Member*> nodes_for(ShardId shard) const;
  bool may_hold(Address replica, ShardId shard) const;
  // How many nodes the shard is pinned to, members or not. Zero if it has no pin.
  size_t pinned_count(ShardId shard) const;
  bool share_a_domain(std::span<const Address> replicas) const;
  // How many of a shard's `count` replicas one failure domain may hold: f, so that the shard outlasts its
  // loss, but at least one, and more if the domains of `nodes` are too few.
  size_t domain_limit(std::span<const Member* const> nodes, size_t count, size_t f) const;
  // How many the replicas are, if no more than `limit` count in each domain.
  size_t count_within(std::span<const Address> replicas, size_t limit) const;
  // The best loop, on one of `nodes`, to join these replicas. Zero if there is none.
  Address best_addition(std::span<const Address> replicas, std::span<const Member* const> nodes) const;
  // The replica that is best dropped from a shard that has too many: one that shares a domain, then one
  // that is full, and then the most loaded.
  Address best_removal(std::span<const Address> replicas, const std::function<bool(Address)>& is_full) const;
  // Whether `newcomer` in place of `old`, which is among the replicas, gives more domains or a more even
  // load.
  bool improves(std::span<const Address> replicas, Address old, Address newcomer, int weight) const;
  // The replicas that might be better elsewhere, with the one that is best dropped first.
  std::vector<Address> worth_moving(std::span<const Address> replicas) const;

 private:
  struct Node {
    const Member* member = nullptr;
    std::vector<int> on_loop;
    size_t domain = 0;  // The place in `order_` of its domain's first node.
    int total = 0;
  };

  bool admits(const Member& node, ShardId shard) const;
  // The weight on each loop, with `extra` more on the node.
  double load(Address node, int extra) const;
  // How many of the replicas on other nodes share this one's domain.
  size_t neighbours(Address node, std::span<const Address> replicas) const;

  const std::vector<Pin>& pins_;
  std::map<Address, Node> nodes_;
  std::vector<const Member*> order_;
  mutable std::optional<double> lightest_;  // The least load that a node would have with one more replica.
};

// Why these options can't found a cluster, if they can't.
Status check_founding(const SequencerOptions& options);
// Each shard's first replica is meant to be its first primary. Shards weigh 1 unless `weights` has more.
entry::Founding plan_founding(const SequencerOptions& options, uint64_t nonce, std::vector<int> weights = {});

}  // namespace metalog
