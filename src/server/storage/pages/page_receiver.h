// A follower's part in mirroring its primary's tag pages, which page_sender.h begins. Whatever is lost,
// repeated or late on the way, a slot that it takes is true.
#pragma once

#include <deque>

#include "server/storage/pages/mirror_messages.h"
#include "server/storage/replica/replica_log.h"

namespace metalog::storage {

class PageReceiver {
 public:
  PageReceiver(Context& context, const ReplicaLog& replica_log);
  PageReceiver(const PageReceiver&) = delete;
  PageReceiver& operator=(const PageReceiver&) = delete;
  ~PageReceiver();

  void on_round(Address from, PageRound round);
  void on_pulled(Address from, const PulledPages& pulled);
  void poll();
  // If not, it needs a turn after each cut and write.
  bool is_idle() const { return stage_ == Stage::kNoRound || stage_ == Stage::kPulled; }
  // As in wire::ShardPages.
  bool is_copying() const;

 private:
  enum class Stage : uint8_t {
    kNoRound,
    kSettling,  // Until it has got as far as the round, and has written what it pulled before.
    kPulling,   // It asks as soon as its loop has room for that.
    kPulled,    // It has asked.
  };

  // What this replica has settled, which a round's slots may not reflect yet.
  struct SlotChange {
    Offset by;
    uint64_t key = 0;
    bool revokes = false;
  };

  struct Lack {
    PageFile own;
    uint64_t end = 0;
  };

  void note(const SlotChange& change);
  void stop_noting();
  void enter(Stage stage);
  bool has_caught_up() const;
  void compare_files();
  void pull();
  void finish_round();
  void give_up_unused_pages();

  Context& context_;
  const ReplicaLog& replica_log_;
  const ShardId shard_;
  const Duration interval_;
  Stage stage_ = Stage::kNoRound;
  Address sender_{};
  PageRound round_;
  std::pair<Epoch, uint64_t> newest_round_;
  uint64_t flush_ticket_ = 0;
  std::vector<Lack> lacks_;  // The last is pulled first.
  Time pull_at_{};           // For the next pull, or the repeat of one.
  Time pulled_at_{};
  unsigned unanswered_pulls_ = 0;

  std::deque<SlotChange> changes_;
  std::optional<Offset> changes_after_;  // They are all those by later batches. Empty while it notes none.

  Time heard_at_ = context_.env.now;
  std::optional<Time> copying_since_;
  Epoch quiet_epoch_;  // These are as of the last look for a reason to keep the pages.
  Offset quiet_length_;
  Time look_at_{};
  unsigned unused_looks_ = 0;
};

}  // namespace metalog::storage
