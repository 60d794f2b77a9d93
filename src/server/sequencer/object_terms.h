// A log that is restored, or whose folders are put back, gives out its sequence numbers again. Only a clock
// can then supply a higher fence than the lost locks had. Within one history, no clock decides the order.
#pragma once

#include "server/ordering/state.h"

namespace metalog {

// `key` counts only if the log has none yet.
ObjectTerms next_object_terms(const State& state, uint64_t unix_ms, const StampKey& key);

}  // namespace metalog
