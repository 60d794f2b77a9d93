// Orders forgettings. One must not come between a condition's ruling and its cut, so it is announced first,
// and waits until no primary has such a condition pending. See docs/protocol/holds.md.
#pragma once

#include <map>

#include "common/base/awake_clock.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

class Forgetter {
 public:
  Forgetter(const AwakeClock& clock, raft::Raft& raft) : clock_(clock), raft_(raft) {}

  // Unless another is coming, or it is too soon after the last. The forgetting also raises the trim point and
  // the ID point to `before`.
  void announce(SeqNum before);
  void on_ready(wire::ReadyToForget ready);
  // Orders the coming forgetting if no shard keeps it waiting.
  void poll();
  // New epochs for the shards that have kept it waiting for too long.
  entry::ShardChanges end_overdue_epochs();

 private:
  bool waits_for(ShardId id) const;

  const AwakeClock& clock_;
  raft::Raft& raft_;
  std::vector<Epoch> epochs_;  // By shard. Any later one began after the announcement.
  std::map<Address, wire::ReadyToForget> ready_;
  Time overdue_at_{};
  Time announce_at_{};
};

}  // namespace metalog
