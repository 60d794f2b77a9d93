// A simulated cluster, the copiers of its continuous backup, and restores of their bucket's points.
#pragma once

#include "backup/rig.h"
#include "backup/sim_bucket.h"
#include "server/backup/continuous/continuous.h"
#include "server/backup/continuous/restorable.h"

namespace metalog::sim {

class BucketRig : public Rig {
 public:
  explicit BucketRig(const ClusterOptions& cluster_options = {}) : Rig(cluster_options) {}

  // As the storage node with this name runs it, or as `backup --follow` does.
  Host& add_copier(SimCluster& source, const std::string& node = "");
  Host& add_copier() { return add_copier(cluster); }
  // One for each storage node.
  void add_copiers(SimCluster& source);
  void add_copiers() { add_copiers(cluster); }
  // The new cluster gets the folders that the first has now. It is down.
  void clone_folders(SimCluster& clone);
  Status take_over(SimCluster& site) {
    return backup::take_over(bucket, site.world().cluster(), site.state());
  }
  // Runs until the bucket has a whole point with all that is ordered now.
  bool catch_up(SimCluster& source);
  bool catch_up() { return catch_up(cluster); }
  uint64_t now_ms() const { return machine->wall_clock_ms(); }
  const wire::BackupReport& report_of(const Host& copier) { return reports_[copier.name()]; }

  // These two reach the bucket past its faults.
  Result<backup::Restorable> find(const backup::PointChoice& choice = {});
  // Makes that point the folder's backup, which the Rig restores with the bucket's erasures.
  Status download(const backup::PointChoice& choice = {});
  // Tells the truth how many erasures the bucket lists.
  void note_listed_erasures();
  // Expects exactly the log up to that point, less what the bucket lists as erased.
  void expect_exact_point(const backup::PointChoice& choice = {});

  SimBucket bucket{cluster.options().seed};
  ContinuousOptions continuous{.bucket = &bucket,
                               .copying = {.chunk_bytes = 2 * kKiB, .piece_bytes = 8 * kKiB},
                               .interval = 100ms,
                               .object_bytes = 16 * kKiB,
                               .least_trimmed_bytes = 1,
                               .trim_delay = 500ms};
  std::vector<Host*> copiers;

 private:
  std::map<std::string, wire::BackupReport> reports_;
  SimBucket copy_{0};
};

}  // namespace metalog::sim
