// Faults that the cluster must work around, since they don't end until the test says so.
#pragma once

#include "sim/cluster/cluster.h"

namespace metalog::sim {

// How many storage nodes may fail with appends going on: f, unless a shard has fewer than 2f+1 replicas.
size_t count_spare_replicas(const State& state);

// Strikes as many nodes of one role as may fail, all in the same way, and ends when it is destroyed.
class LastingFault {
 public:
  LastingFault(SimCluster& cluster, Random& random);
  LastingFault(const LastingFault&) = delete;
  ~LastingFault();

 private:
  enum class Kind { kCrash, kPowerLoss, kPause, kDeaf, kMute, kIsolated, kSlow, kHungDisk, kFullDisk };

  std::vector<Node*> choose_victims(Random& random);
  void strike(Host& host, Kind kind);

  SimCluster& cluster_;
  std::vector<std::function<void()>> undos_;
};

}  // namespace metalog::sim
