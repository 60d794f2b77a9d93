// One walk over a replica's held tags, which leaves a held file with all that they keep below one point.
#pragma once

#include "server/storage/holds/borrower.h"
#include "server/storage/holds/gathering.h"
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
    bool may_spill = true;  // As in Gathering.
  };

  enum class Stage : uint8_t {
    kCopying,
    kFlushing,
    kDone,
    kAbandoning,  // It lacks a record, or its scratch file has failed. It only finishes its writes.
    kAbandoned,
  };

  // `output` is the present file or an empty one. What has reached it stays valid if the pass is given up.
  Pass(Context& context, ReplicaLog& replica_log, Goal goal, HeldFile& output);

  const Goal& goal() const { return goal_; }
  Time began_at() const { return began_at_; }
  void on_copy(const PulledCopy& copy);
  // Call it in every turn until it fails, or is done or abandoned. Its writes leave `spare_bytes` free.
  Result<Stage> poll(uint64_t spare_bytes);

  bool has_failed_to_spill() const { return has_failed_to_spill_; }
  // These are known once it is done.
  uint64_t unchanged_tags() const { return unchanged_tags_; }
  // After a move, no chunk that is still needed lies below this, and one begins here or the file ends.
  uint64_t first_live_position() const { return first_live_position_; }

 private:
  // All that a tag needs after it has been looked at. Its bytes wait in the gathering.
  struct Progress {
    std::optional<StoredHold> next;  // What the file will say, once the tag has been looked at.
    Location chunk;                  // Where it says what it does now.
    SeqNum cursor;                   // Records from here on have yet to be counted,
    SeqNum copy_from;                // and from here on the file lacks them.
    SeqNum digests_before;           // The records below this may have outlived their trim.
    bool changed = false;
    bool is_last_page = false;
  };

  struct Work : ListedTag, Progress {
    // A record below the floor stays only for its ID. So does one that an unfinished pass has cut down to
    // that.
    bool keeps_data(const Posting& posting) const {
      return next->state() == HoldState::kHeld && posting.seq >= next->floor &&
             !HeldFile::has_only_id(posting.location);
    }

    std::vector<Posting> page;  // From the cursor on.
    size_t loaded = 0;          // So many of them have been in memory.
    bool is_parked = false;     // One of its pages has gone into a gathering, so all later ones follow it.
    std::string name;           // Once a record has shown it.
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
  bool look_at_tags();
  bool fill_window();
  bool list();
  bool advance_window();
  Lookup advance(Work& work);
  Lookup park(Work& work);
  bool copy_gathered();
  void resume(Bytes note);
  Lookup finish(Work& work);
  Lookup plan(Work& work);
  Lookup judge(Work& work, const StoredHold& stored, const Hold& hold, StoredHold& next);
  Lookup find_outlived(const Work& work, const StoredHold& stored, const Hold& hold, SeqNum& newest);
  bool guards_marker(const Hold& hold) const;
  Lookup find_page(Work& work);
  Lookup copy_page(Work& work, std::span<const Bytes> gathered);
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

  // A tag goes from `listed_` to `window_`. If the log must give some of its records, its pages then go
  // through `gathering_` to `resumed_`.
  ListedTags listed_;
  size_t next_listed_ = 0;
  bool awaits_list_ = false;
  std::vector<std::unique_ptr<Work>> window_;
  std::optional<Gathering> gathering_;  // No tag is looked at while it is sealed.
  Work resumed_;
  bool has_resumed_ = false;           // That is the gathering's front.
  std::map<TagKey, Work> unfinished_;  // As their last page from a gathering has left them.
  bool has_failed_to_spill_ = false;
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
  std::string note_;
  std::vector<Location> locations_;
};

}  // namespace metalog::storage
