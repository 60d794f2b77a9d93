// One random run. The seed decides the cluster's shape, the workload and the faults.
#pragma once

#include <cstdint>
#include <string>

#include "sim/world/world.h"

namespace metalog::sim {

enum class Mode {
  kWithinF,  // The promises must hold, and the cluster must recover.
  kBeyondF,  // Shards may lose more than f replicas. No answer may be wrong.
  kGarbled,  // Nodes get damaged messages. Nothing is promised, but that none crashes or spins.
  kCalm,     // No faults.
};

struct RunOptions {
  uint64_t seed = 0;
  Mode mode = Mode::kWithinF;
  std::string history_path;  // Where to save the clients' history, if anywhere.
};

struct RunResult {
  std::string failure;  // Empty if it passed.
  uint64_t digest = 0;
  uint64_t answers = 0;     // Final ones, while the faults went on.
  uint64_t from_pages = 0;  // Replicas' answers in that time. A restart loses the count.
  uint64_t faults = 0;
  Duration simulated{};
};

RunResult run_seed(const RunOptions& options);

}  // namespace metalog::sim
