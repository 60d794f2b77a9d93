// A replica's copy of its shard's log. An entry is *held* when it arrives, and *settled* once it is ordered
// and its records' numbers are known. Settling moves it into the index, so only held entries can roll back.
#pragma once

#include <deque>

#include "server/storage/holds/hold_changes.h"
#include "server/storage/links/kept_fates.h"
#include "server/storage/links/open_links.h"
#include "server/storage/replica/mentions.h"

namespace metalog::storage {

// The settled part, as a checkpoint keeps it.
struct SavedLedger {
  Extent settled;
  SeqNum through;
  SeqNum max_seq;
  std::vector<StoredLink> links;
};

class Ledger {
 public:
  Ledger(Context& context, ShardId shard, SavedLedger saved, const SavedHolds& holds,
         const SavedFates& fates);
  SavedLedger save() const;

  ShardId shard() const { return shard_; }
  const ShardState& ordering() const { return context_.state().shard(shard_); }
  const Extent& end() const { return end_; }
  const Extent& durable() const { return durable_; }
  const Extent& settled() const { return settled_; }
  // Of the records up to this number, all that are at home here are indexed, and all links are held.
  SeqNum through() const { return through_; }
  // The newest that is indexed. On a replica that lags, a link's record may lie beyond `through`.
  SeqNum max_seq() const { return max_seq_; }
  bool complete() const { return settled_.length >= ordering().ordered.length; }
  // The newest point that the log could be cut off at.
  Landmark landmark() const;
  const Mentions& mentions() const { return mentions_; }
  OpenLinks& links() { return links_; }
  const OpenLinks& links() const { return links_; }
  KeptFates& fates() { return fates_; }
  const KeptFates& fates() const { return fates_; }
  Holds& holds() { return holds_; }
  const Holds& holds() const { return holds_; }
  const HoldChanges& hold_changes() const { return hold_changes_; }
  size_t held_bytes() const { return held_bytes_; }

  // By the metalog. If that has forgotten the batch's epoch, it must lie below `vouched`, up to which its
  // source is known to be ordered.
  bool is_alive(const Batch& batch, Offset vouched) const;
  // Holds a batch if it comes next and is alive. A batch from a peer is
  // added to the log. One that was read from the log comes with its position.
  bool add_batch(const Batch& batch, Offset vouched, std::optional<uint64_t> position = std::nullopt);

  // The primary's way: entries count at once, and `close_batch` logs them together. `at` is the place of
  // the entry in its batch.
  void add_entry(const Entry& entry, Location at, Stretch& hints);
  void close_batch(const Batch& batch);
  // Whether the entry still waits for `close_batch`, and so has no location yet.
  bool staged(Offset offset) const { return offset >= closed().length; }

  // Call it when the shard has a new epoch. Staged entries go too.
  void drop_dead();
  // Prefetches what `announce` reads.
  void prefetch() const;
  // Prefetches for ordered batches, until they have `limit` postings or more, and returns how many.
  size_t announce(size_t limit);
  void settle_announced();
  // Notes what is durable, and how far the settled part reaches.
  void poll();
  // No more is durable until the loop's log is up to this position.
  uint64_t next_sync_position() const { return unsynced_.empty() ? UINT64_MAX : unsynced_.front().position; }

 private:
  struct HeldBatch {
    Epoch epoch;
    Extent end;
    Location location;
    uint64_t mentions_end = 0;
    std::vector<Offset> outcomes;  // The links that it closes.
    bool came_ordered = false;     // Then it stays, even if its epoch is forgotten.
  };

  struct Unsynced {
    Extent end;
    uint64_t position = 0;  // Of its end.
  };

  const Extent& closed() const { return held_.empty() ? settled_ : held_.back().end; }
  uint64_t closed_mentions() const { return held_.empty() ? mentions_.begin() : held_.back().mentions_end; }
  bool note(const Entry& entry, Location at, Stretch* hints);
  void note_record(const Entry& entry, Location at, Stretch* hints);
  bool carries_note_tag(const RecordView& record);
  bool note_link(const Entry& entry, Location at, Stretch* hints);
  void hold(const Batch& batch, uint64_t position);
  void drop_staged();
  bool is_read_here() const { return context_.followers_are_read || ordering().primary == context_.env.self; }
  bool settle(const HeldBatch& batch);
  const Streak* streak_of(Ordinal record);

  Context& context_;
  const ShardId shard_;
  Extent end_;
  Extent durable_;
  Extent settled_;
  SeqNum through_;
  SeqNum max_seq_;
  std::deque<HeldBatch> held_;
  size_t held_bytes_ = 0;
  size_t announced_ = 0;  // So many of the oldest in `held_`.
  std::deque<Unsynced> unsynced_;
  std::vector<Offset> staged_outcomes_;
  std::deque<Streak> logged_streaks_;  // For records that were ordered too long ago for the metalog to tell.
  Mentions mentions_;
  OpenLinks links_;
  KeptFates fates_;
  Holds holds_;
  HoldChanges hold_changes_{context_, shard_, holds_};
  // A workflow's notes are indexed under this tag too, for its dispatcher. Empty until the first.
  std::string note_tag_;
  TagKey note_key_;
};

}  // namespace metalog::storage
