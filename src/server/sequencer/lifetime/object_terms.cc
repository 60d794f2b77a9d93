#include "server/sequencer/lifetime/object_terms.h"

#include <algorithm>

namespace metalog {
namespace {

// In the year 2102. So no wrong clock makes fences too large for a double.
constexpr uint64_t kLatestMs = 4'200'000'000'000;
// It stands in for the time that has passed, if the clocks can't tell that.
constexpr uint64_t kGuessedMs = 24h / 1ms;

}  // namespace

ObjectTerms next_object_terms(const State& state, uint64_t unix_ms, const StampKey& key) {
  ObjectTerms terms = state.object_terms();
  if (!terms.is_set) terms = {.is_set = true, .stamp_key = key, .stamped_after = state.tail()};
  // In its first incarnation, the log has never gone back.
  if (state.lineage().first == MetaIndex(1)) return terms;
  const uint64_t tail = state.tail().value;
  terms.fence_offset =
      std::max(std::min(unix_ms, kLatestMs) * kFencesPerMs, terms.fence_offset + tail) - tail;
  return terms;
}

uint64_t fence_reached_by(const State& state, uint64_t unix_ms) {
  const uint64_t last = state.last_fence();
  // Only a record brings the log's time up to the clock that has last raised the fences.
  const bool is_dated = state.tail() > state.incarnations().kept.back().tail_before;
  const uint64_t then_ms = std::max(state.time_ms(), is_dated ? 0 : last / kFencesPerMs);
  const uint64_t passed_ms = unix_ms >= then_ms ? unix_ms - then_ms : kGuessedMs;
  return std::min(last + std::min(passed_ms, kLatestMs) * kFencesPerMs,
                  std::max(kLatestMs * kFencesPerMs, last + kGuessedMs * kFencesPerMs));
}

}  // namespace metalog
