// Moves replicas: off nodes that are draining, stay away, full or hung, or are ruled out by a pin, and onto
// nodes that have too little load or add a failure domain. A move adds a replica, waits for it to catch up,
// and then removes one. It keeps no plan, so a new leader carries on.
//
// Replicas beyond their domain's limit don't count toward a shard's number. Absent nodes count toward that
// limit, so the replicas of a domain that is away stay where they are.
#pragma once

#include <set>

#include "server/sequencer/health/failover.h"
#include "server/sequencer/placement/placement.h"
#include "server/sequencer/placement/readings.h"
#include "server/sequencer/placement/rooms.h"

namespace metalog {

// A survey of one moment. It must not outlive a change to `tip`.
class Mover {
 public:
  Mover(const AwakeClock& clock, const State& tip, const Progress& progress);

  // The changes to make now, in the entry that follows `tip`.
  entry::ShardChanges plan(const Failover& failover, Readings& readings);
  // The replicas that `plan` would have removed, had the others held the newest ordered entries.
  const std::vector<entry::ShardReplica>& outrunning() const { return outrunning_; }
  // The nodes that may hold the shard and aren't draining.
  std::vector<const Member*> nodes_for(ShardId shard) const;
  // How many replicas the shard should have.
  size_t wanted_count(ShardId shard) const;
  // How many the replicas are, without those that crowd a failure domain.
  size_t count_spread(ShardId shard, std::span<const Address> replicas) const;
  // Whether some shard has too many replicas or too few, or one that is to go.
  bool moving() const;
  // Whether no replica is being moved, or is still to be.
  bool settled() const;
  // Whether only a want of room keeps the shard from getting a replica that it needs.
  bool lacks_room(ShardId shard) const;
  // A shard whose replica on this draining node would fit nowhere so well, once the earlier ones have moved.
  std::optional<ShardId> first_without_room(Address node, Fit least) const;

 private:
  size_t shards_in_a_round() const;
  // Whether one of its replicas is catching up.
  bool is_filling(ShardId shard) const;
  std::vector<Address> healthy(ShardId shard) const;
  std::vector<Address> staying(ShardId shard) const;
  bool settled(ShardId shard, const std::vector<const Member*>& open) const;
  bool whole(ShardId shard) const;
  // Repairs go before moves for balance, unless a pin leaves no node for them.
  bool holds_up_balance(ShardId shard) const;
  // The one of `replicas` whose disk is too full for it to catch up. Zero if there is none.
  Address full_laggard(ShardId shard, std::span<const Address> replicas) const;
  // Whether the others among `replicas` are spread as well without this one.
  bool is_dispensable(ShardId shard, std::vector<Address> replicas, Address replica) const;
  // The best of `open` to join `others`, among those that the shard fits so well.
  Address newcomer(ShardId shard, const std::vector<const Member*>& open, std::span<const Address> others,
                   Fit least = Fit::kEasy) const;
  // One of `open` that has less to carry than the laggard, and can take its place. Zero if there is none.
  Address relief_for(ShardId shard, Address laggard, const std::vector<const Member*>& open) const;
  // Zero unless the shard lacks a replica, and one of `open` can be that.
  Address replacement(ShardId shard, const std::vector<const Member*>& open) const;
  Address replacement(ShardId shard, const std::vector<const Member*>& open, Fit least) const;
  void begin_copy(ShardId shard, Address replica);
  // Those that aren't staying, and whose removal would leave no domain crowded.
  std::vector<Address> going(ShardId shard) const;
  // The next round of them. It leaves `placement_` as it will be when they have ended.
  entry::ShardChanges moves_for_balance(std::vector<const Member*> open);
  // Those that join the shard in that round. It takes the nodes that they relieve out of `open`.
  std::vector<Address> newcomers_for_balance(ShardId shard, std::vector<const Member*>& open);
  // The replica to drop from a shard that has too many, though none has to go.
  Address surplus(ShardId shard) const;
  Address best_removal(ShardId shard, std::span<const Address> replicas) const;
  // Whether, without it, one domain could make a cut until a newcomer has caught up.
  bool stands_for_a_domain(ShardId shard, Address replica) const;
  std::optional<entry::ShardChange> removal(ShardId shard, const Failover& failover, Readings& readings);
  std::optional<entry::ShardChange> removal_of(ShardId shard, Address victim, const Failover& failover);
  entry::ShardChange addition(ShardId shard, std::span<const Address> newcomers) const;
  entry::ShardChanges removals(const Failover& failover, Readings& readings);
  int weight_of(ShardId shard) const { return progress_.replica_weights().of(shard); }
  bool may_copy_more(const Member& node) const;
  std::vector<const Member*> open_nodes(Duration steady_for) const;

  const AwakeClock& clock_;
  const State& tip_;
  const Progress& progress_;
  Placement placement_;
  Rooms rooms_{tip_, progress_};
  std::map<Address, int> copying_;  // Replicas that each node is still filling.
  std::set<Address> takers_;        // The nodes that get replicas in this round.
  std::vector<entry::ShardReplica> outrunning_;
};

}  // namespace metalog
