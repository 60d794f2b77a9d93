// Keeps the faults that destroy data within what the promises cover: f replicas of each shard, and a
// minority of the sequencers. A loop counts as failed until it has made good its loss.
#pragma once

#include <map>
#include <set>

#include "sim/cluster/cluster.h"

namespace metalog::sim {

inline bool is_file_of_pages(Bytes name) { return name.starts_with("page"); }

class DamageBudget {
 public:
  explicit DamageBudget(SimCluster& cluster) : cluster_(cluster) {}

  // `is_silent`: the node may not notice what it has lost.
  bool allows(const Node& node, bool is_silent);
  // While only witnesses may have the newest entries, the sequencers lose nothing else, and storage nothing
  // silently. False if that has happened already.
  bool begin_relying_on_witnesses();
  void stop_relying_on_witnesses() { reliance_.reset(); }
  // The reliance then ends with the next election by all.
  void note_lost_entries() { reliance_ = cluster_.state().incarnations().current(); }
  void wipe(Host& host);
  // Call it after wiping or rolling back the disk, or making its reads fail.
  void note_loss(Host& host);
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
    bool is_silent = true;
    bool tainted = false;  // It has flips that can't be traced.
    // The ordered lengths once nothing more could be ordered on the strength of the lost data.
    std::vector<Offset> targets;
    Time targets_at{};
  };

  bool recovered(Host& host, Loss& loss) const;
  bool failed(Address loop, const Node& next) const;

  SimCluster& cluster_;
  std::map<Address, Loss> failed_;
  std::optional<IncarnationId>
      reliance_;  // Zero until the entries are lost, and then the one that they were of.
};

}  // namespace metalog::sim
