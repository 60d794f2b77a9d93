// One storage loop falls behind on a full disk, and a trim lets it refill. A fault may strike at its turn.
#pragma once

#include "sim/cluster/cluster.h"

namespace metalog::sim {

// The cluster has no other fault. Afterwards the disk has room again.
void refill_a_full_laggard(SimCluster& cluster, Random& random);

}  // namespace metalog::sim
