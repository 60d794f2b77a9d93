// The step of `metalog bench --simple`, in a closed loop, on another system.
#pragma once

#include "bench/load/contents.h"
#include "bench/load/histogram.h"
#include "driver.h"

namespace metalog::peers {

struct Tally {
  void merge(const Tally& other);

  uint64_t steps = 0;
  uint64_t errors = 0;
  std::string first_error;
  bench::Histogram append;
  bench::Histogram read;
};

// Keeps `in_flight` steps going until `end`. Counts those that end after `start`, and times those that begin
// after it.
Tally run_steps(Driver& driver, const bench::Zipf& tags, size_t in_flight, Time start, Time end);
// Whether an append that is sent again is ignored, as Metalog's is. Throws if the server fails.
bool deduplicates(Driver& driver);
Time now();

}  // namespace metalog::peers
