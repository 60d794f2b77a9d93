// Turns trims into free space: it moves the log's base up, from truncation point to truncation point, and
// tells the index what it may drop.
#pragma once

#include "server/storage/holds/forward_copier.h"
#include "server/storage/replica/saved_replica.h"

namespace metalog::storage {

class Reclaimer {
 public:
  // The first truncation point is the base. There is always one.
  Reclaimer(Context& context, ReplicaLog& replica_log, std::vector<TruncationPoint> truncation_points,
            const DueIds& due_ids);
  Reclaimer(const Reclaimer&) = delete;
  ~Reclaimer() { context_.trims_awaiting_writes.erase(replica_log_.shard()); }

  const std::vector<TruncationPoint>& truncation_points() const { return truncation_points_; }
  const TruncationPoint& base() const { return truncation_points_.front(); }
  // The newest that need no further trim. A boot would date them by its own pass, and after a release that
  // date takes an append, which a full disk refuses.
  DueIds due_ids() const;
  // No lower trim point takes all of the log below `end`.
  SeqNum trimmed_from(Offset end) const;

  // A boot or a refill settles much of the log in one turn, and that too must be freed bit by bit. So each
  // batch may end at a truncation point.
  void on_settled(Location batch);

  // A peer's base is a truncation point of this log too.
  void adopt(const TruncationPoint& truncation_point);
  // A peer has freed the log below `length`, which had no record above `max_seq`. The held file is brought up
  // to there, with or without another trim.
  void note_peers_base(Offset length, SeqNum max_seq);
  // Keeps the log from this batch on for a while, since the peer's copy of the markers is of no use without
  // it.
  void keep_for_peer(Address peer, Offset from);
  // Whether the log has grown by much since the last `poll`. Otherwise that can wait for the next heartbeat.
  bool has_grown() const {
    return replica_log_.settled().length > next_length_ ||
           context_.counters.logged_bytes > next_logged_bytes_;
  }
  // Deletes nothing from this offset on for a while, unless the disk needs the room.
  void keep_for_backup(Offset from);
  // Held records are being copied, so `poll` should come in every turn.
  bool is_copying_forward() const { return forward_copier_.is_busy(); }
  void on_copy(const PulledCopy& copy) { forward_copier_.on_copy(copy); }
  void note_copying(ForwardCopier::CopyProgress progress, bool is_done) {
    forward_copier_.note_copying(progress, is_done);
  }
  void poll();

 private:
  // Trims that count once every link that was ordered when they were seen has its outcome.
  struct Awaited {
    Trims trims;
    Offset ordered;
    Time seen_at;
    SeqNum tail;  // When they were seen.
  };

  struct Kept {
    Offset from;
    Time until;
  };

  // Their part of the log may go. The index keeps its IDs until the ID point has reached `due_at`.
  struct Passed {
    Trims trims;
    SeqNum due_at;
  };

  void reclaim(const TruncationPoint& closed);
  void copy_forward(const TruncationPoint& closed);
  SeqNum freed_by_a_peer() const;
  void tell_index();
  bool has_waited(const Awaited& awaited) const;
  SeqNum worthwhile_point(const Awaited& awaited) const;
  uint64_t spacing(Offset length) const;
  void add_truncation_point(const TruncationPoint& truncation_point);
  bool waits_for_backup() const;
  Offset needed_by_peers();
  void move_base();

  Context& context_;
  ReplicaLog& replica_log_;
  Offset next_length_;
  uint64_t next_logged_bytes_ = 0;
  std::vector<TruncationPoint> truncation_points_;
  Offset peers_base_;  // The last that was noted.
  SeqNum peers_max_seq_;
  ForwardCopier forward_copier_;
  uint64_t settled_at_ = 0;  // The position in the loop's log of the newest settled batch,
  uint64_t spaced_at_ = 0;   // and what that was when a truncation point was last kept for good.
  uint64_t spacing_bytes_ = 0;
  std::optional<Awaited> awaited_;
  MetaIndex copied_;  // The entry of the last trim that has left `awaited_`.
  std::deque<Passed> passed_;
  std::map<Address, Kept> kept_for_peers_;
  Offset backup_from_;
  Time backup_until_{};
  uint64_t base_moved_at_ = 0;  // The loop's log position then.
  std::optional<uint64_t> release_after_checkpoint_;
};

}  // namespace metalog::storage
