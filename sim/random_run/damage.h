// Keeps the faults that destroy data within what the promises cover: f replicas of each shard, and a
// minority of the sequencers. A loop counts as failed until it has made good its loss.
#pragma once

#include <map>
#include <set>

#include "sim/cluster/cluster.h"

namespace metalog::sim {

class DamageBudget {
 public:
  explicit DamageBudget(SimCluster& cluster) : cluster_(cluster) {}

  bool allows(const Node& node);
  // Call it after wiping or rolling back the disk, or making its reads fail.
  void note_loss(Host& host) { failed_[host.address()].targets.clear(); }
  void note_flip(Host& host, Flip flip);
  // Damage is copied too.
  struct Backup {
    Folder folder;
    bool tainted = false;
  };
  Backup back_up(Host& host);
  void restore(Host& host, const Backup& backup);
  // Looks for loops that have recovered. That takes two looks under load.
  void review();
  // The loops whose disks may still hold flipped bits, noticed or not.
  std::set<Address> corrupt_loops() const;

 private:
  struct Loss {
    std::vector<Flip> flips;  // Perhaps not noticed yet.
    bool tainted = false;     // It has flips that can't be traced.
    // The ordered lengths once nothing more could be ordered on the strength of the lost data.
    std::vector<Offset> targets;
    Time targets_at{};
  };

  bool recovered(Host& host, Loss& loss) const;
  bool failed(Address loop, const Node& next) const;

  SimCluster& cluster_;
  std::map<Address, Loss> failed_;
};

}  // namespace metalog::sim
