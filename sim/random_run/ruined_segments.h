// Any number of replicas lose or damage segments for good, under load and amid restarts. Each batch keeps a
// copy, but perhaps no replica stays whole, so they have to mend each other.
#pragma once

#include "sim/random_run/workload.h"

namespace metalog::sim {

// The cluster has no other fault. It returns once all those segments are sound again.
void ruin_segments(SimCluster& cluster, Workload& workload, Random& random);

}  // namespace metalog::sim
