// A standby of a BucketRig's backup, with each storage node on a host of its own. It does with their disks
// what `metalog standby` does with folders.
#pragma once

#include "backup/bucket_rig.h"
#include "server/backup/standby/follower.h"

namespace metalog::sim {

class SimStandby {
 public:
  struct Machine {
    std::vector<Host*> loops;
    Host* follower = nullptr;
    std::optional<backup::Supply> supply;
    std::optional<backup::Position> position;  // Empty until its first copy.
    backup::StandbyReport report;
  };

  SimStandby(BucketRig& rig, ClusterOptions shape);

  // Only the standby runs. A machine that has no usable data copies the backup first.
  void run_for(Duration duration);
  // The cluster runs too.
  bool run_both_until(const std::function<bool()>& done, Duration limit = 60s);
  // Until every machine has all that the cluster has ordered now.
  bool catch_up();
  // It crashes first.
  static void remove_files(Machine& machine, Bytes prefix);
  // Its command runs again.
  void restart(Machine& machine, Ending ending);

  using Mode = backup::Handover::Mode;
  backup::Handover handover(Mode mode) { return {rig_.bucket, site_, *machines.front().position, mode}; }
  backup::Handover handover(bool is_forced) { return handover(is_forced ? Mode::kForced : Mode::kPlanned); }
  Result<backup::Goal> goal_of_an_empty_host() { return find_goal(rig_.bucket, site_, std::nullopt); }
  // As `metalog promote`, and then the cluster starts.
  Result<backup::Goal> promote(bool is_forced);
  // After the decision.
  Status start_cluster();
  // Expects exactly the log up to that point, less what the bucket listed as erased at the start.
  void expect_exact_log(const backup::Goal& goal);
  bool has_bytes(Bytes bytes);
  double stored_bytes() const;

  SimCluster cluster;  // Down until the promotion.
  const backup::Ticket ticket =
      backup::Ticket::draw(cluster.sequencer(0).member.name, cluster.options().seed);
  std::deque<Machine> machines;
  uint64_t least_skipped_bytes = 32 * kMiB;
  std::vector<std::string> flaws;  // For which a machine has copied the backup anew.

 private:
  void copy_backup(Machine& machine);

  BucketRig& rig_;
  const backup::Site site_{cluster.world().cluster(), sequencer_options_of(cluster)};
  World world_{cluster.options().seed, cluster.world().cluster()};
};

}  // namespace metalog::sim
