#include "server/storage/links/unlisted_outcomes.h"

namespace metalog::storage {

// The base has not moved while any outcome was lacking, and older versions moved it only past closed links.
SavedOutcomes UnlistedOutcomes::below(const TruncationPoint& base) const {
  SavedOutcomes saved = saved_;
  saved.lacking_through = {};
  std::erase_if(saved.runs, [&](const OutcomeRun& run) { return run.outcome.seq > base.max_seq; });
  return saved;
}

void UnlistedOutcomes::add(const OutcomeRun& run) {
  if (run.outcome.seq <= context_.state().unlisted_through()) saved_.runs.push_back(run);
}

std::optional<Outcome> UnlistedOutcomes::find(ShardId shard, const Attempt& attempt) const {
  for (const OutcomeRun& run : saved_.runs) {
    const uint64_t place = attempt.counter - run.attempt.counter;
    if (run.shard == shard && place < run.count && run.attempt.epoch == attempt.epoch)
      return Outcome{run.outcome.seq + place, run.outcome.time_ms};
  }
  return std::nullopt;
}

void UnlistedOutcomes::drop_closed() {
  const size_t before = size();
  if (before == 0) return;
  const State& state = context_.state();
  const auto is_closed = [&](ShardId shard) {
    return shard == home_ || shard >= state.shard_count() || state.shard(shard).links.unlisted_closed;
  };
  std::erase_if(saved_.runs, [&](const OutcomeRun& run) { return is_closed(run.shard); });
  ShardId closed = 0;
  while (closed < state.shard_count() && is_closed(closed)) ++closed;
  if (closed == state.shard_count()) saved_.lacking_through = {};
  if (size() == before) return;
  saved_.runs.shrink_to_fit();
  saved_.dropped = {state.unlisted_through(), std::max(dropped_by(), state.index())};
}

}  // namespace metalog::storage
