// Any number of replicas lose or damage single files at once, and later get them back. That is beyond f, so
// shards may stop meanwhile. But no loop may destroy what has no other copy, so afterwards nothing is lost.
#pragma once

#include "sim/cluster/cluster.h"

namespace metalog::sim {

// The cluster has no other fault. It leaves all storage nodes booted.
void mislay_files(SimCluster& cluster, Random& random);

}  // namespace metalog::sim
