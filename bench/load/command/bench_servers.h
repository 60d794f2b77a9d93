#pragma once

#include "bench/load/server_cpu.h"

namespace metalog::cli {

// The nodes whose CPU a benchmark measures: a configuration's, or else a local cluster's, or else none.
Result<std::vector<bench::ServerNode>> bench_servers(const std::string& local_dir,
                                                     const std::string& config_file);

}  // namespace metalog::cli
