#include "server/sequencer/object_terms.h"

#include <algorithm>

namespace metalog {
namespace {

// The clock must outrun the lost log's records.
constexpr uint64_t kFencesPerMs = 2000;
// In the year 2102. So no wrong clock makes fences too large for a double.
constexpr uint64_t kLatestMs = 4'200'000'000'000;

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

}  // namespace metalog
