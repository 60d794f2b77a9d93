// Turns trims into free space: it moves the log's base up, from landmark to landmark, and tells the index
// what it may drop.
#pragma once

#include "server/storage/holds/carrier.h"

namespace metalog::storage {

class Reclaimer {
 public:
  // The first landmark is the base. There is always one.
  Reclaimer(Context& context, Ledger& ledger, std::vector<Landmark> landmarks);
  Reclaimer(const Reclaimer&) = delete;
  ~Reclaimer() { context_.trims_awaiting_writes.erase(ledger_.shard()); }

  const std::vector<Landmark>& landmarks() const { return landmarks_; }
  const Landmark& base() const { return landmarks_.front(); }
  // The lowest trim point that lets the log below `end` go. Past the last landmark, all of the log must go.
  SeqNum needed_until(Offset end) const;

  // A peer's base is a landmark of this log too.
  void adopt(const Landmark& landmark);
  // Deletes nothing for a while, since a peer is copying the markers that go with its present base.
  void hold();
  // Whether the log has grown enough for another landmark. Otherwise `poll` can wait for the next heartbeat.
  bool needs_landmark() const {
    return ledger_.settled().length > next_length_ || context_.counters.logged_bytes > next_logged_bytes_;
  }
  // Deletes nothing from this offset on for a while, unless the disk needs the room.
  void keep_for_backup(Offset from);
  // Held records are being copied, so `poll` should come in every turn.
  bool is_carrying() const { return carrier_.is_busy(); }
  void on_copy(const PulledCopy& copy) { carrier_.on_copy(copy); }
  void poll();

 private:
  // Trims that count once every link that was ordered when they were seen has its outcome.
  struct Awaited {
    Trims trims;
    Offset ordered;
    Time seen_at;
    SeqNum tail;  // When they were seen.
  };

  void reclaim(const Landmark& closed);
  bool grace_is_over(const Awaited& awaited) const;
  void add_landmark(const Landmark& landmark);
  bool waits_for_backup() const;
  void move_base();

  Context& context_;
  const Ledger& ledger_;
  Carrier carrier_;
  Offset next_length_;
  uint64_t next_logged_bytes_ = 0;
  std::vector<Landmark> landmarks_;
  uint64_t spaced_at_ = 0;  // The loop's log position when a landmark was last kept for good.
  std::optional<Awaited> awaited_;
  MetaIndex reclaimed_;  // The entry of the last trim that the index was told of.
  Time held_until_{};
  Offset backup_from_;
  Time backup_until_{};
  uint64_t base_moved_at_ = 0;  // The loop's log position then.
  std::optional<uint64_t> release_after_checkpoint_;
};

}  // namespace metalog::storage
