// Steps that arrive at a steady rate, on each engine in turn. A step reads a tag of its own and appends to
// it, and repeats what fails.
#pragma once

#include "sim/cluster/cluster.h"

namespace metalog::sim {

// Six storage nodes, with room enough that nothing is read from disk.
ClusterOptions large_cluster(size_t engines, size_t relays);
// Gives it the delays of separate machines.
void spread_out(SimCluster& cluster);

class Load {
 public:
  explicit Load(SimCluster& cluster) : cluster_(cluster) {}

  void start(size_t steps);
  void run_for(Duration duration, double steps_per_ms);
  // Keeps so many steps under way, and then lets them end. Returns how many that made in each ms.
  double measure_peak(Duration duration, size_t functions);
  // Runs until every step has ended. Returns the longest that any took since the last call.
  Duration finish();

  // Of the steps that began in this time, which must all have ended.
  Duration p99(Time from, Time to = kNever) const;

  size_t started() const { return started_; }
  size_t unfinished() const { return started_ - finished_.size(); }
  // Over all engines.
  double total(Bytes metric) const;

  // The tag of the step with this number, and what it appends there.
  std::function<Append(size_t step)> shape = [](size_t step) {
    return append_of(text("step/", step), "only");
  };
  std::vector<Client*> clients;  // In place of the cluster's own.

 private:
  void insist(Client& client, const Request& request, const std::function<void()>& then);

  SimCluster& cluster_;
  size_t started_ = 0;
  std::vector<std::pair<Time, Duration>> finished_;  // When each began, and how long it took.
  double owed_steps_ = 0;
  Duration longest_{};
  // The cluster may end calls after this is gone.
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace metalog::sim
