// A simulated cluster, a machine that backs it up, and clusters that are restored from that.
#pragma once

#include <gmock/gmock.h>

#include "backup/true_log.h"
#include "server/backup/backup.h"
#include "server/backup/manifest.h"
#include "server/backup/old_metalogs.h"

namespace metalog::sim {

// All but the engines.
std::vector<Member> members_of(SimCluster& cluster);
SequencerOptions sequencer_options_of(SimCluster& cluster);

class Rig {
 public:
  explicit Rig(const ClusterOptions& cluster_options = {});

  // Ends the one that runs, as if it were killed.
  void start_backup();
  Result<BackupSummary> await_backup();
  // Expects success.
  BackupSummary back_up();
  // From now on the backups are of this cluster.
  void back_up_from(SimCluster& other);
  SimDisk& folder() { return machine->disk(); }
  Result<backup::Manifest> manifest();
  void put_file(const std::string& name, Bytes content);

  // For a cluster that can be restored to. Each call gives another seed.
  ClusterOptions with_same_id(ClusterOptions shape);
  ClusterOptions same_shape() { return with_same_id(cluster.options()); }
  // Stops the cluster, gives its sequencers and storage nodes the backup's data, and starts it. Those in
  // `except` keep their disks or, if they have none, run on.
  Status restore(SimCluster& target, const std::vector<const Node*>& except = {});
  // Stops these nodes, and gives them their data of the last restore.
  Status join_restore(SimCluster& target, const std::vector<const Node*>& nodes);
  // Gives the loop, which is down, its part of the folder's backup.
  Status restore_loop(Host& loop, const ClusterOptions& shape, const backup::Manifest& finished,
                      const State& state, const wire::Carried& carried);
  // Restores to a new cluster of this shape, and expects exactly the log up to the cut there.
  void expect_exact_restore(ClusterOptions shape);
  void expect_exact_restore() { expect_exact_restore(cluster.options()); }

  std::vector<SeqNum> append(const std::string& tag, size_t count, size_t data_bytes = 200);
  // As the restore of one host with these nodes does.
  backup::OldMetalogs read_old_folders(const backup::Manifest& finished,
                                       const std::vector<const Node*>& nodes) const;
  // Returns once the replicas have had the time to delete what it frees.
  void trim(SeqNum before, bool forget = false);

  SimCluster cluster;
  TrueLog truth{cluster};
  BackupOptions options{
      .speeds_up = false, .save_interval = 20ms, .chunk_bytes = 2 * kKiB, .piece_bytes = 8 * kKiB};
  Host* machine = nullptr;
  std::optional<Result<BackupSummary>> outcome;
  std::function<void(backup::OldMetalogs&)> add_later_history;  // Runs in each host's restore, if it is set.
  size_t complete_metalogs = 0;  // As OldMetalogs counts them, over all hosts of the last restore.

 private:
  SimCluster* source_ = nullptr;
  size_t ids_ = 0;
  uint64_t restores_ = 0;
  uint32_t drawn_bits_ = 0;  // By the last restore.
};

}  // namespace metalog::sim
