// Replicas move or are rebuilt, while all nodes are killed, or their disks fill, at a drawn step of the copy
// or of a boot. Each ordered entry keeps f+1 sound copies on nodes that are up, so every shard must serve
// again, even if the other nodes stay away and the copies never end.
#pragma once

#include "sim/random_run/workload.h"

namespace metalog::sim {

// Mostly, nodes will then copy shards from each other, or the cluster has failure domains to gain.
void shape_for_moves(ClusterOptions& options, Random& random);

// No disk may be damaged when it begins.
void interrupt_moves(SimCluster& cluster, Workload& workload, Random& random);

}  // namespace metalog::sim
