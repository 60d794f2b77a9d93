// How a node is doing, for /healthz and /metrics.
#pragma once

#include <functional>

#include "common/actor/actor.h"

namespace metalog {

struct NodeHealth {
  // The first loop's problem, or that a loop is still starting or didn't answer in time. Empty if none.
  std::string problem;
  // Named in full, as Prometheus expects them: process_cpu_seconds_total and the like.
  std::vector<Metric> process;
  // For each loop: its actor's metrics and its driver's. Kept apart, since gauges don't add up.
  std::vector<std::vector<Metric>> loops;
  std::vector<Metric> dispatcher;
  std::vector<TraceEvent> trace;                           // Of all loops.
  std::vector<std::pair<std::string, Metric>> labelled{};  // Named in full, each after its labels.
};

// Any thread may call it. It blocks for a second at most.
using HealthSource = std::function<NodeHealth()>;

}  // namespace metalog
