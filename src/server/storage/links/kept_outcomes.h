// The numbers of a home shard's records that other shards' links may still ask for. They are kept apart from
// the log, so a trim can delete a record though the shard with its link is down. One is dropped when that
// shard says that its link is closed.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <deque>

#include "server/storage/replica/context.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

class KeptOutcomes {
 public:
  KeptOutcomes(Context& context, ShardId home, const SavedOutcomes& saved);
  SavedOutcomes save() const;
  // What a copy of the log that begins at this base can't find there.
  SavedOutcomes below(const TruncationPoint& base) const;

  // The log's record has a link in `shard`.
  void add(Ordinal record, const Attempt& attempt, ShardId shard);
  // The records from `end` on are dead.
  void truncate(Ordinal end);
  // This sequence range numbers the records below `end` that were still unsettled.
  void settle(Ordinal end, const SeqRange& seq_range);

  std::optional<Outcome> find(ShardId shard, const Attempt& attempt) const;
  const Dropped& dropped() const { return dropped_; }
  // Whether a link may need a record that an older version settled. Only the log has that one's number.
  bool lacks_some() const { return lacking_ > 0; }
  size_t size() const;

  // Asks the other shards in turn which of their links are closed.
  void poll();
  void on_closed(const TellClosed& told);

 private:
  struct Unsettled {
    Ordinal record;
    Attempt attempt;
    ShardId shard = 0;
  };

  void ask(size_t questions);
  void drop(std::vector<OutcomeRun>& runs, const Closed& closed);

  Context& context_;
  const ShardId home_;
  std::deque<Unsettled> unsettled_;
  // Oldest first. Each shard that may need what is lacking begins with a run whose count is zero.
  boost::container::flat_map<ShardId, std::vector<OutcomeRun>> runs_;
  size_t lacking_ = 0;  // So many of those there are.
  Dropped dropped_;
  size_t added_ = 0;  // Runs, since it last asked.
  Time asked_at_;
  ShardId asked_ = home_;
  boost::container::flat_set<ShardId> unanswered_;
};

}  // namespace metalog::storage
