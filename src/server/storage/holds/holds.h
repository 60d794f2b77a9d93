// What one replica knows of its tags' holds. The held file has all that is held below the *copied forward*
// point, and the index has the events from there on.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "server/storage/holds/held_file.h"
#include "server/storage/holds/hold_fold.h"

namespace metalog::storage {

// What goes with a held file, into a checkpoint and to a peer.
struct HoldPoints {
  SeqNum copied_forward{1};
  Offset copied_forward_length;  // The file reflects the log's entries below this.
  SeqNum decided{1};             // It leaves out what this trim point has taken.
  SeqNum newest_event;
  SeqNum newest_command;
  // The replica may have dropped the IDs that were due by this ID point. Only a restore takes
  // it past the metalog's.
  SeqNum ids_lost_before;
};

struct SavedHolds {
  HoldPoints points;
  uint8_t generation = 0;
  HeldFileInfo file;
};

// Its postings spare a lookup, unless they are empty.
struct ListedTag {
  TagKey tag;
  bool is_stored = false;  // The file has a hold for it, in use or not.
  std::span<const Posting> stored;
  std::span<const Posting> events;
};

// A page of a list, and what it takes to go on from there.
struct ListedTags {
  // One scan's pages may be far longer than the other's, so each is kept until it is used up.
  struct Scan {
    bool is_used_up() const { return next == page.tags.size(); }
    const TagKey& next_tag() const { return page.tags[next].tag; }

    std::optional<TagKey> cursor;
    TagPage page;
    size_t next = 0;
  };

  std::optional<TagKey> cursor = TagKey{};  // Where the next page begins. Nothing after the last.
  std::vector<ListedTag> tags;
  Scan stored{cursor};
  Scan events{cursor};
};

class Holds {
 public:
  Holds(Env& env, Index& index, HeldDisk& disk, ShardId shard, const SavedHolds& saved);
  SavedHolds save() const { return {points_, file_->generation(), file_->info()}; }

  // If not, no tag has a hold that keeps anything.
  bool any() const { return points_.newest_event >= points_.copied_forward || !file_->empty(); }
  const HoldPoints& points() const { return points_; }
  SeqNum copied_forward() const { return points_.copied_forward; }
  HeldFile& file() const { return *file_; }

  // These take settled entries, in the log's order. `has_older`: the tag may have records from
  // `trimmed_before` on that are older than `seq`. `crossed` were ordered between the ruling and the cut.
  void add_hold(const TagKey& tag, wire::Holder holder, SeqNum seq, SeqNum trimmed_before,
                SeqNum forgotten_before, bool has_older, std::span<const Forgetting> crossed);
  void add_release(const TagKey& tag, SeqNum seq);
  // One without a record. Its point is the trim point that the primary knew.
  // `cut_point` is no lower than the trim point at its cut. `through` is as ReplicaLog::through before its
  // batch.
  void add_command(const TagKey& tag, HoldCommand command, SeqNum cut_point, Offset offset, SeqNum through);
  // For the end that named this last record.
  void add_date_of_end(const TagKey& tag, SeqNum last, SeqNum ended_at);

  void add_sample(const Sample& sample) { events_.add(sample); }
  // Those from the copied forward point on.
  Lookup samples(std::vector<Sample>& found) const { return events_.find(copied_forward(), found); }

  // Brings `hold`, which is what the file has, up to date, except for the forgettings that were ordered
  // while it was on its way. Those are put into `crossed`.
  Lookup add_events(const ListedTag& listed, SeqNum trimmed_before, Hold& hold,
                    std::vector<Forgetting>& crossed) const;
  // Goes to the next page of the tags that the file has, or that have an event below `before`.
  Lookup tags(SeqNum before, ListedTags& list) const;
  // While it stays the same, those lists gain no tag in [from, end) that keeps or has kept records.
  using Stamp = std::array<uint64_t, 3>;
  Stamp stamp(const TagKey& from, const std::optional<TagKey>& end) const;

  // `maybe` is false if the tag has surely had no command at or after this trim point.
  Lookup find_command_since(const TagKey& tag, SeqNum since, bool& maybe) const;
  // The log below `length` has all the tag's ends that a trim had passed, from this trim point on.
  Lookup find_passed_end(const TagKey& tag, SeqNum since, Offset& length) const;
  // Lets the index drop the commands below this point, which a pass has reached.
  void reclaim_commands(SeqNum before);

  // The ID point at which the IDs of all the records that have gone so far may be dropped.
  SeqNum ids_due_at(SeqNum trimmed_before) const {
    // A call that found a record has the same date as one that began after a command took it.
    return trimmed_before + (points_.newest_command >= trimmed_before ? 1 : 0);
  }
  // Lets passes drop the IDs that are due by this ID point.
  void drop_ids(SeqNum ids_before) {
    points_.ids_lost_before = std::max(points_.ids_lost_before, ids_before);
  }

  // A pass over the tags begins.
  void begin_copying_forward(SeqNum before, SeqNum decided);
  // The file has all that is held below `before`, as of the log's entries below `length`.
  void end_copying_forward(SeqNum before, Offset length);
  // Only while there is no hold, and none that has yet to settle can reach below `before`.
  void skip_to(SeqNum before, Offset length);
  // An empty one, to take the place of the present one.
  std::unique_ptr<HeldFile> next_file() const;
  void replace_file(std::unique_ptr<HeldFile> next);

 private:
  // A writer may hold with every append, or give records up as often.
  struct BusyTag {
    Hold stored;
    HoldFold fold;
    HoldCursor cursor;
    // Many lookups may wait for it, and only one of them reads in a turn.
    HeldDisk::Outcome pause;
    std::optional<uint64_t> awaited_loads;
  };

  static size_t slice_of(const TagKey& tag) { return tag.high >> 54; }
  Lookup find_command(const TagKey& tag, SeqNum from, bool& found) const;
  Lookup fold_page(const TagKey& tag, HoldFold& fold, HoldCursor& cursor) const;
  Lookup catch_up(const TagKey& tag, BusyTag& busy) const;
  // Call it after a page. It waits unless that was the last.
  Lookup pause_if_behind(BusyTag& busy) const;
  BusyTag& remember(const TagKey& tag, BusyTag busy) const;

  Env& env_;
  Index& index_;
  HeldDisk& disk_;
  const ShardId shard_;
  HoldPoints points_;
  SeqNum copying_forward_;       // Where a pass under way will put the copied forward point.
  SeqNum commands_lost_before_;  // The index may lack the commands below this.
  std::unique_ptr<HeldFile> file_;
  HoldEvents events_;
  std::array<uint32_t, 1024> holds_by_key_{};  // How many have been added in each slice of the keys.
  mutable HoldPage page_;
  mutable boost::unordered_flat_map<TagKey, BusyTag> busy_tags_;
  mutable size_t new_busy_tags_ = 0;  // Since those that are cheap to read again were last dropped.
};

}  // namespace metalog::storage
