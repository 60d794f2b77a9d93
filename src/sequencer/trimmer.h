// Trims by the retention, and lets storage loops reclaim what is trimmed.
#pragma once

#include "actor/env.h"
#include "sequencer/progress.h"
#include "sequencer/raft/raft.h"
#include "sequencer/sequencer.h"

namespace metalog {

// Whether the entry would trim or forget anything more.
bool changes_anything(const entry::Trim& trim, const Trims& trims);

class Trimmer {
 public:
  Trimmer(const Env& env, const raft::Raft& raft, const Progress& progress, const Retention& retention);

  // The entries that are due, if any.
  std::optional<entry::Trim> trim();
  std::optional<entry::Reclaim> reclaim();

 private:
  uint64_t wall_ms() const;
  SeqNum before_by_age(Duration age) const;
  SeqNum before_by_size();
  double surely_fitting_records();
  double stored_bytes() const;

  const Env& env_;
  const raft::Followers& followers_;
  const State& tip_;
  const Progress& progress_;
  const Retention retention_;
  const Time began_;
  const uint64_t began_ms_;
  const SeqNum began_tail_;
  Time age_at_{};
  Time forget_at_{};

  Progress::Appended counted_;
  double recent_bytes_ = 0;
  double recent_records_ = 0;
  double inherited_record_bytes_ = 0;  // The average of earlier terms' records. Zero until it is known.
  // Kept while shards catch up with it, so that frequent trims can't put a reclaim off for ever.
  std::optional<Trims> to_reclaim_;
};

}  // namespace metalog
