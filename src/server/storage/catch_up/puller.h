// Gets the end of the log from a replica's peers, if it lacks that.
//
// One request is in flight at a time. The first is small and goes at once, since a quorum may wait for it.
// Further pages wait for room in the loop's window.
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
  ~Puller() { leave_window(); }

  // The markers were copied from this peer, so it keeps the log that goes with them. Others may have trimmed
  // it.
  void rely_on(Address keeper);
  void on_replicate(const Replicate& message);
  // Returns the peer's base if this log ends below it, and so must start again from there.
  std::optional<TruncationPoint> on_pulled(Address from, const Pulled& pulled);
  void poll();
  // It has all that it has heard of, and so needs no poll.
  bool is_in_step() const {
    return source_ == Address() &&
           replica_log_.end().length >= std::max(announced_.length, replica_log_.ordering().ordered.length);
  }
  // The primary has sent it this much, or may have. What it lacks of that waits for its disk, its loop or
  // its link, and would do so under any primary.
  Offset deferred(Epoch epoch) const;
  // The primary's log is this long. Call it even while the replica takes no batches.
  void note_primarys_end(Offset end) { primarys_end_ = end; }
  // Whether the shard may take no appends until this replica has caught up: it is the new primary, or a
  // quorum needs it. Call it in every turn of a catch-up.
  bool is_awaited();
  // If so, it needs a poll in every turn.
  bool is_in_line() const { return in_line_; }

  // Where a new copy of the log would begin, by the last two answers. Zero unless this one lags.
  Offset peers_begin() const { return std::ranges::min(peers_begins_); }

 private:
  bool must_pause() const;
  bool takes_nothing() const;
  bool has_room(const Batch& batch, bool is_paced = false) const;
  bool behind();
  void rest();
  void leave_window();
  size_t take_batches(const Pulled& pulled, bool is_paced);
  void pause_stream(bool is_paused);
  void take_remnant();
  void pull_page();
  void pull(Offset from, uint32_t limit_bytes);

  Context& context_;
  ReplicaLog& replica_log_;
  Reclaimer& reclaimer_;
  EpochOffset announced_;  // The longest log that a primary has shown.
  EpochOffset deferred_;   // The last batch that came while the disk was behind.
  Offset seen_end_;
  Offset primarys_end_;
  Offset seen_ordered_;
  Time ordered_at_;  // When no entry was last seen to wait for a cut.
  std::array<Offset, 2> peers_begins_;
  Time stalled_at_ = kNever;
  std::optional<Time> stream_paused_at_;
  Address source_{};
  Address keeper_{};
  Time keeper_heard_at_{};
  std::optional<Offset> asked_;
  Time ask_at_{};
  uint32_t failures_ = 0;
  bool more_ = false;  // The last answer was useful, and its sender has more.
  bool in_line_ = false;
  bool may_have_remnant_ = true;
  size_t entry_bytes_ = 0;  // The mean of the last page.
};

}  // namespace metalog::storage
