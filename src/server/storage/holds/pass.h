// One walk over a replica's held tags, which leaves a held file with all that they keep below one point.
#pragma once

#include <deque>

#include "server/storage/holds/borrower.h"
#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

class Pass {
 public:
  struct Goal {
    SeqNum before;  // What is held below this is copied from the log, unless the file has it.
    // What the present file has below this position is copied again, so that it can go. Then `before` is the
    // copied forward point.
    uint64_t move_below = 0;
    // Whether the log has all that was ordered before the trim that the file goes by. If not, a move keeps
    // each hold as it is stored.
    bool may_judge = true;
  };

  enum class Stage : uint8_t {
    kCopying,
    kFlushing,
    kDone,
    kAbandoning,  // It lacks a record, and only finishes its writes.
    kAbandoned,
  };

  // `output` is the present file or an empty one. What has reached it stays valid if the pass is given up.
  Pass(Context& context, ReplicaLog& replica_log, Goal goal, HeldFile& output);

  const Goal& goal() const { return goal_; }
  Time began_at() const { return began_at_; }
  void on_copy(const PulledCopy& copy);
  // Call it in every turn until it fails, or is done or abandoned. Its writes leave `spare_bytes` free.
  Result<Stage> poll(uint64_t spare_bytes);

  // These are known once it is done.
  uint64_t unchanged_tags() const { return unchanged_tags_; }
  // After a move, no chunk that is still needed lies below this, and one begins here or the file ends.
  uint64_t first_live_position() const { return first_live_position_; }

 private:
  struct Work : ListedTag {
    // A record below the floor stays only for its ID. So does one that an unfinished pass has cut down to
    // that.
    bool keeps_data(const Posting& posting) const {
      return next->state() == HoldState::kHeld && posting.seq >= next->floor &&
             !HeldFile::has_only_id(posting.location);
    }

    // The page has records that the log must give, and that haven't been asked for.
    bool needs_gathering() const { return gather_at != UINT64_MAX; }
    size_t memory_bytes() const { return sizeof(Work) + page.size() * sizeof(Posting); }

    std::optional<StoredHold> next;  // What the file will say, once the tag has been looked at.
    Location chunk;                  // Where it says what it does now.
    bool changed = false;
    SeqNum cursor;              // Records from here on have yet to be counted,
    SeqNum copy_from;           // and from here on the file lacks them.
    SeqNum digests_before;      // The records below this may have outlived their trim.
    std::vector<Posting> page;  // The next ones.
    size_t loaded = 0;          // So many of them have been in memory.
    bool is_last_page = false;
    uint64_t gather_at = UINT64_MAX;  // The first one's position.
    size_t first_gathered = 0;        // Its place among the records that were asked for.
    std::string name;                 // Once a record has shown it.
  };

  bool is_moving() const { return goal_.move_below > 0; }
  bool must_move(Location chunk) const { return is_copy(chunk) && position_of(chunk) < goal_.move_below; }
  // The index keeps the ID of a record that went before it was copied, but under a further tag too few bits.
  static bool has_short_id(const Posting& posting) {
    return !is_copy(posting.location) && posting.id_hash != 0 &&
           may_be_further({posting.id_hash, posting.id_check});
  }
  bool must_copy(const Work& work, const Posting& posting) const {
    const bool needs_digest = posting.seq < work.digests_before && has_short_id(posting);
    return (posting.seq >= work.copy_from && (work.keeps_data(posting) || needs_digest)) ||
           must_move(posting.location);
  }
  bool must_read(const Work& work, const Posting& posting) const {
    const bool needs_id = !HeldFile::has_only_id(posting.location);
    return must_copy(work, posting) && (work.keeps_data(posting) || needs_id);
  }
  bool must_gather(const Work& work, const Posting& posting) const {
    return must_read(work, posting) && !is_copy(posting.location);
  }
  void note_staying(Location chunk);

  bool has_more_tags() const { return listed_.cursor || next_listed_ < listed_.tags.size(); }
  bool is_urgent() const;
  void copy();
  bool turn_is_over() const;
  bool is_gathering();
  bool fill_window();
  bool list();
  void begin_gathering();
  bool advance_window();
  Lookup advance(Work& work);
  Lookup plan(Work& work);
  Lookup judge(Work& work, const StoredHold& stored, const Hold& hold, StoredHold& next);
  Lookup find_outlived(const Work& work, const StoredHold& stored, const Hold& hold, SeqNum& newest);
  bool guards_marker(const Hold& hold) const;
  Lookup find_page(Work& work);
  Lookup copy_page(Work& work);
  Lookup read(const Work& work, const Posting& posting, Bytes& entry);
  Lookup store_hold(Work& work);

  Context& context_;
  const ReplicaLog& replica_log_;
  const Holds& holds_;
  const Goal goal_;
  HeldFile& output_;
  const Time began_at_;
  const SeqNum began_through_;
  const size_t loop_shards_;  // A trim starts all their passes, so each gets a share of the loop's limits.
  TagHistory history_;
  Borrower borrower_;
  Stage stage_ = Stage::kCopying;

  // A tag goes from `listed_` to `window_`. For each page of the log's records it then goes through
  // `parked_` and `gathered_` back to `window_`.
  ListedTags listed_;
  size_t next_listed_ = 0;
  bool awaits_list_ = false;
  std::vector<std::unique_ptr<Work>> window_;
  std::vector<std::pair<uint64_t, std::unique_ptr<Work>>> parked_;  // With their places in the log.
  size_t parked_bytes_ = 0;
  std::deque<std::unique_ptr<Work>> gathered_;
  std::shared_ptr<const BulkReader::Request> records_;  // Theirs. No listed tag begins while there are any.
  std::optional<uint64_t> awaited_loads_;
  Time look_at_{};  // It tries again then, though no load has finished.
  size_t turn_bytes_ = 0;

  uint64_t live_bytes_ = 0;            // Of the chunks that are still needed.
  std::vector<uint64_t> stored_tags_;  // As HeldFile::hash_of.
  uint64_t unchanged_tags_ = 0;
  uint64_t first_live_position_;
  std::vector<Posting> found_;
  std::vector<Bytes> entries_;
  Buffer entry_;
};

}  // namespace metalog::storage
