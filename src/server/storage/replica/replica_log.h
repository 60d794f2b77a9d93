// A replica's copy of its shard's log. An entry is *pending* when it arrives, and *settled* once it is
// ordered and its records' numbers are known. Only pending entries can roll back.
#pragma once

#include <deque>

#include "server/storage/holds/hold_changes.h"
#include "server/storage/links/open_links.h"
#include "server/storage/links/pending_linked.h"
#include "server/storage/links/unlisted_outcomes.h"
#include "server/storage/pages/pages.h"
#include "server/storage/replica/chosen_ids.h"

namespace metalog::storage {

// The settled part, as a checkpoint keeps it.
struct SavedReplicaLog {
  Extent settled;
  SeqNum through;
  SeqNum max_seq;
  std::vector<StoredLink> links;
};

// Whether the record is indexed under its tag's `wire::workflow_key` or `wire::input_key` too.
bool shows_a_workflow(const State& state, const RecordView& record);

class ReplicaLog {
 public:
  ReplicaLog(Context& context, ShardId shard, SavedReplicaLog saved, const SavedHolds& holds,
             const SavedOutcomes& outcomes);
  SavedReplicaLog save() const;

  ShardId shard() const { return shard_; }
  const ShardState& ordering() const { return context_.state().shard(shard_); }
  const Extent& end() const { return end_; }
  const Extent& durable() const { return durable_; }
  // Fills in `durable` and `linked`. The first falls short if the second would be very long.
  void report_durable(wire::ShardReport& report) const;
  const Extent& settled() const { return settled_; }
  // Of the records up to this number, all that are at home here are indexed, and all links are pending.
  SeqNum through() const { return through_; }
  // The newest that is indexed. On a replica that lags, a link's record may lie beyond `through`.
  SeqNum max_seq() const { return max_seq_; }
  // Under a further tag, the postings up to this number may have no hash of their ID.
  SeqNum unhashed_through() const { return unhashed_through_; }
  void set_unhashed_through(SeqNum seq) { unhashed_through_ = seq; }
  bool complete() const { return settled_.length >= ordering().ordered.length; }
  // The log still has the records past this number, trimmed or not.
  SeqNum deleted_through() const { return deleted_through_; }
  void note_base(const TruncationPoint& base) { deleted_through_ = base.max_seq; }
  // The newest point that the log could be cut off at.
  TruncationPoint truncation_point() const;
  // The offset of the tag's first pending record, or Offset::max().
  Offset first_pending(const TagKey& tag) const { return context_.index.first_pending(shard_, tag); }
  bool has_pending(const TagKey& tag) const { return first_pending(tag) != Offset::max(); }
  OpenLinks& links() { return links_; }
  const OpenLinks& links() const { return links_; }
  const PendingLinked& pending_linked() const { return pending_linked_; }
  UnlistedOutcomes& outcomes() { return outcomes_; }
  const UnlistedOutcomes& outcomes() const { return outcomes_; }

  Holds& holds() { return holds_; }
  const Holds& holds() const { return holds_; }
  HoldChanges& hold_changes() { return hold_changes_; }
  const HoldChanges& hold_changes() const { return hold_changes_; }
  ChosenIds& chosen_ids() { return chosen_ids_; }
  const ChosenIds& chosen_ids() const { return chosen_ids_; }
  Pages& pages() const { return pages_; }  // A cache, which reads change.
  size_t pending_bytes() const { return pending_bytes_; }

  // By the metalog. If that has compacted the batch's epoch, it must lie below `vouched`, up to which its
  // source is known to be ordered.
  bool is_alive(const Batch& batch, Offset vouched) const;
  // Holds a batch if it comes next and is alive. A batch from a peer is
  // added to the log. One that was read from the log comes with its position. `home_keys` are as in
  // Replicate.
  bool add_batch(const Batch& batch, Offset vouched, std::optional<uint64_t> position = std::nullopt,
                 Bytes home_keys = {});

  // The primary's way: entries count at once, and `close_batch` logs them together. `at` is the place of
  // the entry in its batch.
  void add_entry(const Entry& entry, Location at, HintBatch& hints);
  void close_batch(const Batch& batch);
  // Whether the entry still waits for `close_batch`, and so has no location yet.
  bool staged(Offset offset) const { return offset >= closed().length; }
  bool has_staged(const TagKey& tag) const {
    return context_.index.has_pending_from(shard_, tag, closed().length);
  }

  // Call it when the shard has a new epoch. Staged entries go too.
  void drop_dead();
  // Prefetches what `poll` reads.
  void prefetch() const;
  // Notes what is durable, and settles what is ordered. `on_settled` is told of each batch at once.
  void poll(const std::function<void(Location)>& on_settled);
  // Takes in the cuts that have ordered nothing of this shard's. `poll` does so too.
  void follow_tail() {
    if (through_ >= context_.state().tail() || !complete()) return;
    through_ = context_.state().tail();
    links_.learn(through_, true);
  }
  // No more is durable until the loop's log is up to this position.
  uint64_t next_sync_position() const { return unsynced_.empty() ? UINT64_MAX : unsynced_.front().position; }

 private:
  struct PendingBatch {
    Epoch epoch;
    Extent end;
    Location location;
    std::vector<Offset> outcome_entries;  // The links that it closes.
    bool came_ordered = false;            // Then it stays, even if its epoch is compacted.
  };

  struct Unsynced {
    Extent end;
    uint64_t position = 0;  // Of its end.
  };

  const Extent& closed() const { return pending_.empty() ? settled_ : pending_.back().end; }
  bool note(const Entry& entry, Location at, HintBatch* hints);
  void note_record(const Entry& entry, Location at, HintBatch* hints);
  bool is_surely_a_workflows(const TagKey& tag, const RecordView& record) const;
  bool note_link(const Entry& entry, Location at, HintBatch* hints);
  void add_pending(const Batch& batch, uint64_t position);
  void drop_staged();
  bool settle(const PendingBatch& batch);
  void settle_linked(const PendingBatch& batch, const SeqRange& numbers);
  void settle_postings(Offset end, const SeqRange& numbers);
  const SeqRange* seq_range_of(Ordinal record);

  Context& context_;
  const ShardId shard_;
  Extent end_;
  Extent durable_;
  Extent settled_;
  SeqNum through_;
  SeqNum max_seq_;
  SeqNum deleted_through_;
  SeqNum unhashed_through_;
  std::deque<PendingBatch> pending_;
  size_t pending_bytes_ = 0;
  std::deque<Unsynced> unsynced_;
  std::vector<Offset> staged_outcomes_;
  std::vector<uint64_t> staged_keys_;  // For the log's sweeps.
  std::deque<SeqRange>
      logged_seq_ranges_;  // For records that were ordered too long ago for the metalog to tell.
  OpenLinks links_;
  PendingLinked pending_linked_;
  UnlistedOutcomes outcomes_;
  Holds holds_;
  mutable Pages pages_{context_, *this};
  HoldChanges hold_changes_{context_, shard_, holds_, pages_};
  ChosenIds chosen_ids_{context_, shard_};
};

}  // namespace metalog::storage
