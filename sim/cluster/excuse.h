// `metalog member excuse`, for a simulated cluster.
#pragma once

#include "sim/cluster/cluster.h"

namespace metalog::sim {

// Returns at once. The command goes on from a new machine, and may fail.
void start_excuse(SimCluster& cluster, const std::string& name);

}  // namespace metalog::sim
