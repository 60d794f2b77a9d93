// The entries of a replica's log that change holds, from when they arrive until they settle.
#pragma once

#include <boost/container/devector.hpp>
#include <deque>
#include <span>

#include "server/storage/holds/holds.h"
#include "server/storage/pages/pages.h"
#include "server/storage/replica/context.h"
#include "server/storage/replica/entry.h"

namespace metalog::storage {

class HoldChanges {
 public:
  HoldChanges(const Context& context, ShardId shard, Holds& holds, Pages& pages)
      : context_(context), shard_(shard), holds_(holds), pages_(pages) {}

  // `at` is the log's extent before the entry. False if it is malformed.
  [[nodiscard]] bool add(const HoldEntry& entry, const Extent& at);
  [[nodiscard]] bool add_trim_points(Bytes packed, Ordinal settled);
  void add_forgetting(const ForgettingEntry& forgetting);
  // The metalog's forgettings that the log may lack.
  std::vector<ForgettingEntry> unlogged_forgettings() const;
  // The metalog forgets old trim points, so the log gets the date of each end that a trim has overtaken.
  // These are the entries that it lacks, each given once in an epoch.
  std::vector<HoldEntry> take_unlogged_dates();
  // Those whose entries aren't settled yet. A checkpoint keeps them, since their ends aren't read again.
  const std::vector<HoldEntry>& unsettled_dates() const { return unsettled_dates_; }
  void set_unsettled_dates(std::vector<HoldEntry> dates) { unsettled_dates_ = std::move(dates); }
  // The entries from `end` on are dead.
  void truncate(Offset end);
  // A batch that ends here settles. `seq_range` numbers its records, if it has any. `through` is as
  // ReplicaLog::through before it.
  void settle(const Extent& end, const SeqRange* seq_range, SeqNum through) {
    if (!with_records_.empty() || !commands_.empty()) settle_some(end, seq_range, through);
  }

  // The offset of the tag's first change that has no record, or `end`.
  Offset first_command(const TagKey& tag, Offset end = Offset::max()) const;
  // Whether the newest change is of this tag, and a workflow has asked for it.
  bool has_one_by_a_workflow(const TagKey& tag) const;
  // These three leave out the holds that need a forgetting, which would keep a busy tag's releases waiting.
  bool has_change(const TagKey& tag) const;
  bool has_hold(const TagKey& tag) const;
  bool will_be_held(const TagKey& tag, bool is_held) const;

 private:
  struct Change {
    HoldEntry entry;
    Offset offset;
    Ordinal record;                       // The next one in the log.
    std::vector<Forgetting> forgettings;  // Those in the log that a hold's ruling didn't know.
  };

  std::span<const Forgetting> forgettings_after(SeqNum forgotten_before) const;
  void settle_some(const Extent& end, const SeqRange* seq_range, SeqNum through);
  void settle_hold(Change& change, SeqNum seq);
  void settle_command(const Change& change, SeqNum through);
  void settle_date(const HoldEntry& date);
  // At its cut, or else the present one.
  SeqNum trim_point_of(Ordinal record) const;

  const Context& context_;
  const ShardId shard_;
  Holds& holds_;
  Pages& pages_;
  boost::container::devector<Change> with_records_;
  boost::container::devector<Change> commands_;
  std::vector<HoldEntry> unsettled_dates_;
  size_t logged_dates_ = 0;  // At the front of those.
  std::deque<TrimPoint>
      logged_points_;         // For records that were ordered too long ago for the metalog to tell.
  SeqNum logged_forgetting_;  // The log has all that reach no further.
};

}  // namespace metalog::storage
