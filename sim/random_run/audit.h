// The end of a random run, once the faults are over. What it finds goes into the cluster's evidence.
#pragma once

#include "sim/random_run/damage.h"
#include "sim/random_run/workload.h"

namespace metalog::sim {

// Every node recovers, every kind of request succeeds, and everything can be read back.
void demand_progress(SimCluster& cluster, const Workload& workload, const DamageBudget& damage,
                     Random& random);
// For a cluster that may have lost data: asks for everything, and accepts refusals.
void read_what_is_left(SimCluster& cluster, const Workload& workload);

}  // namespace metalog::sim
