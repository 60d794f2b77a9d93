// Trims by the retention.
#pragma once

#include "server/sequencer/health/progress.h"
#include "server/sequencer/lifetime/timekeeper.h"

namespace metalog {

class Trimmer {
 public:
  Trimmer(const State& tip, const Progress& progress, const Timekeeper& timekeeper)
      : tip_(tip), progress_(progress), timekeeper_(timekeeper) {}

  // What is due, which may be no more than is done.
  entry::Trim trim();

 private:
  // Nothing is old, except once in a while. `last_ms` is when that last was.
  SeqNum before_by_age(Duration age, uint64_t& last_ms) const;
  SeqNum before_by_size(uint64_t size_bytes);
  void note_removals();

  const State& tip_;
  const Progress& progress_;
  const Timekeeper& timekeeper_;
  uint64_t trimmed_ms_ = 0;
  uint64_t forgot_ms_ = 0;
  uint64_t removals_ = 0;  // It rises whenever a replica is removed,
  MetaIndex removed_at_;   // which was by this entry.
};

}  // namespace metalog
