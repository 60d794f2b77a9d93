// Fetches the batches that are damaged in a replica's log from its peers, also while the replica is loading.
#pragma once

#include <map>

#include "server/ordering/copies.h"
#include "server/storage/trim/reclaimer.h"

namespace metalog::storage {

class Mender {
 public:
  Mender(Context& context, const ReplicaLog& replica_log, const Reclaimer& reclaimer)
      : context_(context), replica_log_(replica_log), reclaimer_(reclaimer) {}

  // Whether the log is trimmed, and the index has lost what stood in for that part. Then it asks the peers
  // for their bases.
  bool lacks_markers() const {
    return replica_log_.end().length < context_.log.span(replica_log_.shard()).begin;
  }
  bool is_damaged() const { return context_.log.has_wide_damage() || damage_from(Offset(), 0); }
  // For a replica whose loading has met a bad batch: whether enough peers have trimmed it, and have all the
  // ordered entries that follow it here.
  bool is_trimmed_elsewhere(CopyState copy) const;

  void on_pulled(Address from, const Pulled& pulled);
  void poll();

 private:
  std::optional<Damage> damage_from(Offset from, size_t enough_bytes) const;
  Offset ordered_here() const;
  void try_next_peer();

  Context& context_;
  const ReplicaLog& replica_log_;
  const Reclaimer& reclaimer_;
  Offset next_;  // No peer gave the damaged batches below this. They have their turn again after the rest.
  Address peer_{};
  std::optional<Offset> asked_;
  Time ask_at_{};
  uint32_t failures_ = 0;            // In a row.
  std::map<Address, Offset> bases_;  // Of the peers that have trimmed a damaged batch.
};

}  // namespace metalog::storage
