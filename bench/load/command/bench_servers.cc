#include "bench/load/command/bench_servers.h"

#include "cli/cluster/local_cluster.h"
#include "server/node/config_file.h"

namespace metalog::cli {

Result<std::vector<bench::ServerNode>> bench_servers(const std::string& local_dir,
                                                     const std::string& config_file) {
  std::vector<bench::ServerNode> servers;
  if (!config_file.empty()) {
    const Result<Config> config = load_config(config_file);
    if (!config) return config.failure();
    for (const NodeConfig& node : config->nodes) {
      servers.push_back({.role = std::string(name_of(node.role)), .http_url = config->http_url(node)});
    }
  } else if (!local_dir.empty()) {
    const Result<LocalCluster> cluster = LocalCluster::open(local_dir);
    if (!cluster) return cluster.failure();
    for (const NodeConfig& node : cluster->config().nodes) {
      servers.push_back({.role = std::string(name_of(node.role)), .pid = cluster->pid_of(node).value_or(0)});
    }
  }
  return servers;
}

}  // namespace metalog::cli
