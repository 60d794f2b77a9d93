// The way out for a replica that lags on a full disk. The entries that it lacks may hold any of its trimmed
// records, so it can free none before it has caught up, and it has no room to catch up in. Its peers know
// what is held, so it gives up its copy for one of theirs.
#pragma once

#include "server/storage/trim/reclaimer.h"

namespace metalog::storage {

class FreshStart {
 public:
  FreshStart(Context& context, const ReplicaLog& replica_log, const Reclaimer& reclaimer)
      : context_(context), replica_log_(replica_log), reclaimer_(reclaimer) {}

  // Each of the `earlier` fresh starts makes it wait longer, since what the peers keep may not fit either.
  void poll(uint32_t earlier);
  // Whether this tells it of a peer that has freed what it can't.
  bool is_offer(const Pulled& pulled) const;
  // True once f+1 peers have just made one, so that this copy isn't needed.
  [[nodiscard]] bool take_offer(Address from);

 private:
  bool is_stuck() const;

  Context& context_;
  const ReplicaLog& replica_log_;
  const Reclaimer& reclaimer_;
  Offset seen_end_;
  Time ask_at_ = kNever;
  std::optional<std::set<Address>> offers_;  // Since it last asked.
};

}  // namespace metalog::storage
