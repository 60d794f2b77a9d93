// How much CPU a cluster's nodes use, and what their metrics say of their loops and disk reads.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/load/results.h"

namespace metalog::bench {

struct ServerNode {
  std::string name;
  std::string role;
  int pid = 0;              // If it runs on this machine. Its CPU is then known even if it doesn't answer.
  std::string http_url;     // Where it serves /metrics.
  std::string storage_dir;  // A storage node's folder.
};

struct CpuReading {
  Time at;
  double seconds = 0;
  std::map<std::string, double> busy_seconds;  // By loop. It is empty if the node gave no metrics.
  double disk_reads = 0;
};

// One for each node, or none where it can't be had within a few seconds.
using CpuSample = std::vector<std::optional<CpuReading>>;

// `ca_file` is for nodes that serve HTTPS.
CpuSample sample_cpu(const std::vector<ServerNode>& nodes, const std::string& ca_file);
// Adds each node's use between its two readings. If the load went on past those, it is scaled to the results'
// duration.
void add_cpu_use(Results& results, const std::vector<ServerNode>& nodes, const CpuSample& first,
                 const CpuSample& last, bool load_went_on);

}  // namespace metalog::bench
