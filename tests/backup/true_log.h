// Every record that a simulated cluster has ordered, trimmed or not. It is put together from what replicas
// send each other, so it owes nothing to a backup or to a reader.
#pragma once

#include "server/backup/manifest.h"
#include "server/storage/holds/hold.h"
#include "server/storage/replica/entry.h"
#include "sim/cluster/cluster.h"

namespace metalog::sim {

class TrueLog {
 public:
  struct Record {
    std::string tag;
    NewRecord content;
    bool erased = false;
  };

  // Before the cluster's first append. Its shards need followers, and must forget no epoch.
  explicit TrueLog(SimCluster& cluster);

  // They are erased as of the cut, and by the first `later_erasures`.
  std::map<SeqNum, Record> records(const State& cut) const;
  // What the changes up to the cut make of each tag's hold.
  std::map<TagKey, storage::Hold> holds(const State& cut) const;
  const Watcher& watcher() const { return cluster_.watcher(); }

  uint64_t later_erasures = 0;

 private:
  // All that are ordered.
  std::vector<storage::Entry> entries(ShardId id) const;
  // For each of those that is a record.
  std::vector<SeqNum> numbers(ShardId id) const;

  SimCluster& cluster_;
  std::vector<Erasure> erasures_;  // With those that the metalog has dropped.
  std::map<std::tuple<ShardId, Epoch, Offset>, std::string> batches_;
};

// Expects the cluster to have just the records up to the cut, under all their tags, with the cut's trims and
// holds, and to decide request IDs and conditions by them. It appends to the cluster.
void expect_log_of(const backup::Manifest& manifest, const TrueLog& truth, SimCluster& cluster);

}  // namespace metalog::sim
