// Trims by the retention, and lets storage loops reclaim what is trimmed.
#pragma once

#include "sequencer/progress.h"
#include "sequencer/timekeeper.h"

namespace metalog {

// Whether the entry would trim or forget anything more.
bool changes_anything(const entry::Trim& trim, const Trims& trims);

class Trimmer {
 public:
  Trimmer(const State& tip, const Progress& progress, const Timekeeper& timekeeper)
      : tip_(tip), progress_(progress), timekeeper_(timekeeper) {}

  // The entries that are due, if any.
  std::optional<entry::Trim> trim();
  std::optional<entry::Reclaim> reclaim();

 private:
  // Nothing is old, except once in a while. `last_ms` is when that last was.
  SeqNum before_by_age(Duration age, uint64_t& last_ms) const;
  SeqNum before_by_size(uint64_t size_bytes) const;

  const State& tip_;
  const Progress& progress_;
  const Timekeeper& timekeeper_;
  uint64_t trimmed_ms_ = 0;
  uint64_t forgot_ms_ = 0;
  // Kept while shards catch up with it, so that frequent trims can't put a reclaim off for ever.
  std::optional<Trims> to_reclaim_;
};

}  // namespace metalog
