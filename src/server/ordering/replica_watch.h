// Notices that the cluster's replicas are being copied, or have lately moved or restarted.
#pragma once

#include <optional>
#include <utility>

#include "server/ordering/state.h"

namespace metalog {

class ReplicaWatch {
 public:
  // Call it when more than a cut has changed.
  void follow(const State& state, Time now) {
    uint64_t boots = 0;
    const bool had_newcomers = std::exchange(has_newcomers_, false);
    for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
      has_newcomers_ |= !state.shard(shard).newcomers.empty();
      for (const Address replica : state.shard(shard).replicas)
        boots += static_cast<uint64_t>(state.boot_of(replica));
    }
    const bool has_changed = std::exchange(boots_, boots).value_or(boots) != boots || had_newcomers;
    if (has_changed && state.tail() >= kLeastTail) settled_at_ = now + kTimeToSettle;
  }

  bool has_newcomers() const { return has_newcomers_; }
  bool is_unsettled(Time now) const { return has_newcomers_ || now < settled_at_; }

 private:
  // To catch up, take primaries back and warm the caches.
  static constexpr Duration kTimeToSettle = 10s;
  // A cluster that is being founded has nothing to catch up with.
  static constexpr SeqNum kLeastTail{1000};

  std::optional<uint64_t> boots_;  // The sum of all replicas' boot IDs.
  bool has_newcomers_ = false;
  Time settled_at_;
};

}  // namespace metalog
