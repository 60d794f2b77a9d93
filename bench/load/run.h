#pragma once

#include "bench/load/server_cpu.h"
#include "bench/load/settings.h"

namespace metalog::bench {

// Runs this process's part of a benchmark, and measures the CPU of `servers` meanwhile. Wrong answers and
// failed operations are results. It fails if the run can't start, or its history can't be written.
Result<Results> run(const Settings& settings, const std::vector<ServerNode>& servers = {});

}  // namespace metalog::bench
