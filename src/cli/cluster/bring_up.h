#pragma once

#include "cli/cluster/local_cluster.h"

namespace metalog {

struct Started {
  size_t nodes = 0;
  std::string warning;  // It serves, but some node hasn't become healthy.
};

// Starts the nodes that aren't running, and waits until every node is healthy and every shard takes appends.
// If a node ends meanwhile, the failure quotes its log. The others are then left running.
Result<Started> bring_up(const LocalCluster& cluster, Duration timeout);
// The same, for nodes that the caller has started.
Result<Started> await_serving(const LocalCluster& cluster, std::map<std::string, pid_t> children,
                              Duration timeout);

}  // namespace metalog
