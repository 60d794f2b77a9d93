// Someone who keeps setting and removing small quotas for the usual tenants while the faults go on.
#pragma once

#include "sim/cluster/cluster.h"

namespace metalog::sim {

class QuotaChanges {
 public:
  QuotaChanges(SimCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {}

  void begin();
  // Removes them all. No command that is still on its way may bring one back.
  void lift();

 private:
  void change();
  wire::Command command_for(const wire::Quota& quota) const;

  SimCluster& cluster_;
  Random random_;
  bool is_running_ = false;
};

}  // namespace metalog::sim
