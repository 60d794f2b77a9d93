// A log that is restored, or whose folders are put back, gives out its sequence numbers again. Unless old
// folders show how high the lost locks' fences were, only a clock can then supply a higher one. Within one
// history, no clock decides the order.
#pragma once

#include "server/ordering/state.h"

namespace metalog {

// The clock must outrun the lost log's records.
inline constexpr uint64_t kFencesPerMs = 2000;

// `key` counts only if the log has none yet.
ObjectTerms next_object_terms(const State& state, uint64_t unix_ms, const StampKey& key);

// How far the fences can have gone on from this State by that time, unless all sequencers have restarted
// since. A clock that was once ahead has left them ahead of the right time.
uint64_t fence_reached_by(const State& state, uint64_t unix_ms);

}  // namespace metalog
