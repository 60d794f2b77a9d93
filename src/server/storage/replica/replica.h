// One shard's replica on one loop. It starts from a checkpoint, loads the rest of its own log, and then
// follows or leads as the metalog says.
#pragma once

#include <memory>

#include "common/wire/reading.h"
#include "server/ordering/copies.h"
#include "server/storage/catch_up/marker_copy.h"
#include "server/storage/pages/page_types.h"
#include "server/storage/replica/context.h"
#include "server/storage/replica/messages.h"
#include "server/storage/replica/saved_replica.h"

namespace metalog::storage {

// One that has the markers for this base, and has indexed nothing of the log that follows.
inline SavedReplica replica_at(ShardId shard, const TruncationPoint& base) {
  return {{{shard, {.settled = base.extent, .max_seq = base.max_seq}, {base}}}};
}

// Whether the index's checkpoint, which has `saved`, fits the log. If not, the log is indexed again.
bool matches_log(const Log& log, const SavedReplica& saved);

class Fetcher;

class Replica {
 public:
  // A turn's lookups, in their order.
  enum class Stage : uint8_t { kSettle, kAppend, kFetch };

  // What a replica needs its next turn for, apart from a message, a cut of its own shard or of a record that
  // has a link here, and any other entry.
  struct Wait {
    enum class Event : uint8_t { kNone, kTurn };

    Time time = kNever;
    uint64_t position = UINT64_MAX;  // The log is durable up to here.
    Event event = Event::kNone;
    bool only_follows = false;  // For a batch, a sync or a cut, `follow` may do in place of a turn.
  };

  // Unless `saved` matches the log, that is indexed again. A trimmed one first needs a peer's markers.
  Replica(Context& context, ShardId shard, const SavedReplica* saved);
  ~Replica();

  ShardId shard() const { return shard_; }
  // Empty while the index holds nothing for this shard that a restart could use.
  std::optional<SavedReplica> save() const;
  wire::ShardReport report() const;
  bool is_primary() const;
  // Whether the coming forgetting would make the condition of one of its pending appends false.
  bool delays_forgetting() const;
  // How many ordered entries it has yet to settle.
  uint64_t lag() const;
  PagePosition page_position() const;
  bool is_copying_pages() const;
  // False once it has the held records below the trim point, or has found no room for a peer's.
  bool may_need_orphans() const;
  size_t kept_outcomes() const;
  size_t open_links() const;
  uint64_t held_bytes() const;
  bool is_newcomer_without_room() const;
  // As OpenLinks::closed.
  std::optional<wire::ClosedLinks> closed_links() const;
  // As Reclaimer::trimmed_from.
  SeqNum trimmed_from(Offset end) const;
  // As Puller::peers_begin.
  Offset peers_begin() const;

  void receive(Address from, const Message& message);
  void on_replicate(const Replicate& message);
  void on_append(Address from, const wire::ShardAppend& request);
  // Null while it loads. It knows of the newest cut, whether or not the replica is in this turn.
  Fetcher* fetcher();
  void on_ask_boundary(Address asker, const wire::AskBoundary& ask);
  void on_ask_reading(Address way, const wire::AskReading& ask);
  void on_backup_pull(Address from, const BackupPull& pull);
  void on_backup_pull(Address from, const BackupPullErased& pull);
  // The metalog may have given the shard a new epoch.
  void follow_epoch();
  // Drops the batches that loading kept only for the peers' repairs. Call it before the log takes writes.
  void drop_unvouched();

  // Notes what is durable and settles what is ordered, and moves `wait.position`. False if it needs a turn
  // too.
  [[nodiscard]] bool follow(Wait& wait);
  // What that reads first, and what that leads to.
  void prefetch_log() const;
  void prefetch_batches() const;

  // A turn calls these in this order, and those with a stage for each stage.
  void prefetch() const;
  void prepare(Stage stage);
  // Prefetches for about `limit` more lookups, and returns how many. Fewer means that no more are left.
  size_t announce(Stage stage, size_t limit);
  // Does the lookups that were announced.
  void serve(Stage stage);
  // `thorough` adds the work that can wait for some turns. It leaves `wait.time` to Context::wake_at.
  void end_turn(bool thorough, Wait& wait);

 private:
  struct Parts;
  struct EarlyAppend {
    Address from{};
    std::string request;
    Time expires;
  };

  void start(SavedReplica saved);
  void on_pulled(Address from, const Pulled& pulled);
  std::optional<TruncationPoint> base_for_loading(const Pulled& pulled);
  // Whether all that it has below this offset may go. Call it until it is true.
  bool may_give_up(Offset end);
  bool copy_markers();
  // How much of its own log is ordered, though the metalog has forgotten its epochs. Nothing while it waits
  // for the disk.
  std::optional<Offset> vouched_length();
  bool load();
  bool is_running() const { return !marker_copy_; }
  void settle();
  void take_over();
  void retry_early_appends();

  Context& context_;
  const ShardId shard_;
  Epoch epoch_;
  std::unique_ptr<Parts> parts_;
  bool loaded_ = false;
  std::optional<CopyState> bad_copy_;  // While the loading waits for a repair.
  std::unique_ptr<MarkerCopy> marker_copy_;
  Time copy_at_{};
  uint32_t unwritable_copies_ = 0;  // In a row.
  Offset ordered_at_copy_;          // The shard's length when a copy of markers last ended,
  uint32_t failed_copies_ = 0;      // and how many have failed at that length.
  std::vector<EarlyAppend> early_appends_;
  uint64_t markers_checkpoint_ = 0;
  size_t early_bytes_ = 0;
};

}  // namespace metalog::storage
