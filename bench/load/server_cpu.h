// How much CPU a cluster's nodes use.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/load/results.h"

namespace metalog::bench {

struct ServerNode {
  std::string role;
  int pid = 0;           // If it runs on this machine.
  std::string http_url;  // Otherwise, where it serves /metrics.
};

struct CpuReading {
  Time at;
  double seconds = 0;
};

// One for each node, or none where it can't be had within a few seconds.
using CpuSample = std::vector<std::optional<CpuReading>>;

// `ca_file` is for nodes that serve HTTPS.
CpuSample sample_cpu(const std::vector<ServerNode>& nodes, const std::string& ca_file);
// Scales each node's use between its two readings to the results' duration.
void add_cpu_use(Results& results, const std::vector<ServerNode>& nodes, const CpuSample& first,
                 const CpuSample& last);

}  // namespace metalog::bench
