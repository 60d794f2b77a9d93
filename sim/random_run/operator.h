// Someone who changes the cluster's members and upgrades it while the faults go on, one command at a time,
// and excuses the storage nodes that one or two sequencers keep waiting for.
#pragma once

#include <deque>
#include <set>

#include "sim/cluster/cluster.h"

namespace metalog::sim {

class Operator {
 public:
  Operator(SimCluster& cluster, uint64_t seed);

  // Does nothing while an earlier change is under way.
  void start_change();
  // Restarts one loop after another with the next release, perhaps going back for a while, and then
  // finalizes.
  void upgrade();
  // Starts no more changes. It is a problem if the one under way doesn't end.
  void finish();

 private:
  bool idle() const { return plan_.empty(); }
  Member any_member(Role role);
  void replace(Role role);
  void excuse_awaited(const std::set<std::string>& awaited_before);
  // False if every loop runs the release that is installed.
  bool restart_an_outdated_loop();
  void send();
  void on_answer(const Answer& answer);

  SimCluster& cluster_;
  Random random_;
  std::deque<wire::Command> plan_;
  std::string waiting_for_;
  bool finishing_ = false;
};

}  // namespace metalog::sim
