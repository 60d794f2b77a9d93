// One shard's replica on one loop. It starts from a checkpoint, loads the rest of its own log, and then
// follows or leads as the metalog says.
#pragma once

#include <memory>

#include "storage/replica/context.h"
#include "storage/replica/ledger.h"
#include "storage/replica/marker_copy.h"

namespace metalog::storage {

struct SavedReplica {
  ShardId shard = 0;
  SavedLedger ledger;
  std::vector<Landmark> landmarks{Landmark{}};
  uint64_t stamp = 0;  // Of the last settled entry.
};

class Replica {
 public:
  Replica(Context& context, ShardId shard, const SavedReplica* saved);
  ~Replica();

  // Empty while the index holds nothing for this shard that a restart could use.
  std::optional<SavedReplica> save() const;
  wire::ShardReport report() const;
  bool is_primary() const;
  // How many ordered entries it has yet to settle.
  uint64_t lag() const;
  // The lowest trim point that lets its log below `end` go.
  SeqNum needed_until(Offset end) const;

  void receive(Address from, const Message& message);
  void on_append(Address from, const wire::ShardAppend& request);
  void on_fetch(Address from, const wire::Fetch& fetch);
  // The metalog may have given the shard a new epoch.
  void follow_epoch();
  void poll();

 private:
  struct Parts;
  struct EarlyAppend {
    Address from{};
    std::string request;
    Time expires;
  };

  void start(SavedReplica saved);
  void discard_trimmed_log();
  bool matches_log(const SavedReplica& saved) const;
  void on_pulled(Address from, const Pulled& pulled);
  bool copy_markers();
  // How much of its own log is ordered, though the metalog has forgotten its epochs. Nothing while it waits
  // for the disk.
  std::optional<Offset> vouched_length();
  bool load();
  void take_over();
  void retry_early_appends();

  Context& context_;
  const ShardId shard_;
  Epoch epoch_;
  std::unique_ptr<Parts> parts_;
  bool loaded_ = false;
  bool stranded_ = false;  // The loop halts after this turn, which must leave the log as it is.
  uint64_t markers_checkpoint_ = 0;
  std::optional<MarkerCopy> marker_copy_;
  std::vector<EarlyAppend> early_appends_;
  size_t early_bytes_ = 0;
};

}  // namespace metalog::storage
