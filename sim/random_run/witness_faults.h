// Witnesses never stop a shard that has all it needs, and no command is confirmed without them.
#pragma once

#include "sim/cluster/cluster.h"

namespace metalog::sim {

// Several groups of storage nodes or of loops, with any f.
void shape_for_witnesses(ClusterOptions& options);

// These need a cluster without faults or damage, and leave it so. A breach is a problem in its evidence.

// These shards stop in turn. Each time, every shard with f+1 replicas left must take an append.
// With `by_hung_disks` only their loops' disks fail, and otherwise their nodes pause.
void stop_shards_in_turn(SimCluster& cluster, const std::vector<ShardId>& shards, bool by_hung_disks);
// Every write on storage takes so long. Appends must be slow only, and the leader stay.
void slow_down_storage(SimCluster& cluster, Duration latency, bool restarts_sequencers);
// Everything restarts with storage's disks full. A trim must get through.
void restart_on_full_disks(SimCluster& cluster);
// These witnesses get no entries. If a trim is confirmed all the same, it must outlast its loss on every
// sequencer.
void lose_a_trim(SimCluster& cluster, const std::vector<Host*>& late);

// Does some of those, or none.
void strain_witnesses(SimCluster& cluster, Random& random);

}  // namespace metalog::sim
