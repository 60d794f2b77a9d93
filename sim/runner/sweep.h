// Runs a range of seeds in worker processes, so that an abort or a hang costs only its own seed.
#pragma once

#include "sim/random_run/run.h"

namespace metalog::sim {

struct SweepOptions {
  uint64_t first = 1;
  uint64_t count = 1000;
  size_t jobs = 1;
  Mode mode = Mode::kWithinF;
  uint64_t max_failures = 10;  // It stops after so many.
  bool twice = false;          // Runs each seed again, and fails it if the two runs differ.
};

// Prints each failure with its seed, and then a summary. Returns how many seeds failed.
uint64_t sweep(const SweepOptions& options);

}  // namespace metalog::sim
