// Gets the end of the log from a replica's peers, if it lacks that.
//
// One request is in flight at a time. The first is small and goes at once, since a quorum may wait for it.
// Further pages wait in the loop's line, which moves as fast as the peers can spare. But a replica must gain
// on a growing log however busy they are, so it may always pull a multiple of what its primary writes.
#pragma once

#include "server/storage/trim/reclaimer.h"

namespace metalog::storage {

// The peers of a replica, to be asked in turn.
Address next_peer(const Context& context, ShardId shard, Address previous);
// When a Pull that is sent now counts as lost, and how long to wait after a useless answer.
Time answer_due(const Context& context, Address peer, uint32_t failures);
Duration pause_after(uint32_t failures);
// Those of an answer that this loop may take.
std::span<const Batch> usable_batches(const Context& context, const Pulled& pulled);

class Puller {
 public:
  Puller(Context& context, ReplicaLog& replica_log, Reclaimer& reclaimer)
      : context_(context), replica_log_(replica_log), reclaimer_(reclaimer) {}
  Puller(const Puller&) = delete;
  Puller& operator=(const Puller&) = delete;
  ~Puller() { leave_line(); }

  // The markers were copied from this peer, so it keeps the log that goes with them. Others may have trimmed
  // it.
  void rely_on(Address keeper);
  void on_replicate(const Batch& batch);
  // Returns the peer's base if this log ends below it, and so must start again from there.
  std::optional<TruncationPoint> on_pulled(Address from, const Pulled& pulled);
  void poll();
  // If so, it needs a poll in every turn.
  bool is_in_line() const { return in_line_; }

  // Where a new copy of the log would begin, by the last two answers. Zero unless this one lags.
  Offset peers_begin() const { return std::ranges::min(peers_begins_); }

 private:
  bool must_pause() const;
  bool has_room(const Batch& batch) const;
  bool behind();
  void rest();
  void leave_line();
  void pull_page();
  void pull(Offset from, uint32_t limit_bytes);

  Context& context_;
  ReplicaLog& replica_log_;
  Reclaimer& reclaimer_;
  Claim announced_;  // The longest log that a primary has shown.
  Offset seen_end_;
  std::array<Offset, 2> peers_begins_;
  Time stalled_at_ = kNever;
  Time paused_at_ = kNever;
  Address source_{};
  Address keeper_{};
  Time keeper_heard_at_{};
  std::optional<Offset> asked_;
  Time ask_at_{};
  uint32_t failures_ = 0;
  bool more_ = false;  // The last answer was useful, and its sender has more.
  bool in_line_ = false;
  size_t earned_bytes_ = 0;
};

}  // namespace metalog::storage
