// The cuts of versions before 0.3.0 had no completions, so the links that those left open ask their homes.
// These are the numbers that a home answers with. They are kept apart from the log, so a trim can delete a
// record though the shard with its link is down. They go when the metalog says that the shard has closed
// those links.
#pragma once

#include "server/storage/replica/context.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

class UnlistedOutcomes {
 public:
  UnlistedOutcomes(Context& context, ShardId home, SavedOutcomes saved)
      : context_(context), home_(home), saved_(std::move(saved)) {}

  const SavedOutcomes& save() const { return saved_; }
  // What a copy of the log that begins at this base can't find there.
  SavedOutcomes below(const TruncationPoint& base) const;

  // It is kept only if no cut has listed it.
  void add(const OutcomeRun& run);
  std::optional<Outcome> find(ShardId shard, const Attempt& attempt) const;
  // The links of those that it has dropped were closed by this entry of the metalog.
  MetaIndex dropped_by() const { return saved_.dropped.closed_by; }
  // Whether a link may need a record that a version up to 0.2.0 settled. Only the log has that one's number.
  bool lacks_some() const { return saved_.lacking_through != SeqNum(); }
  size_t size() const { return saved_.runs.size() + (lacks_some() ? 1 : 0); }

  void drop_closed();

 private:
  Context& context_;
  const ShardId home_;
  SavedOutcomes saved_;
};

}  // namespace metalog::storage
