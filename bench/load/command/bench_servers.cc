#include "bench/load/command/bench_servers.h"

#include "cli/cluster/local_cluster.h"
#include "server/node/config_file.h"

namespace metalog::cli {
namespace {

bench::ServerNode server_of(const Config& config, const NodeConfig& node, int pid) {
  return {.name = node.name,
          .role = std::string(name_of(node.role)),
          .pid = pid,
          .http_url = config.http_url(node),
          .storage_dir = node.role == Role::kStorage ? config.path_to(node.dir) : ""};
}

}  // namespace

Result<std::vector<bench::ServerNode>> bench_servers(const std::string& local_dir,
                                                     const std::string& config_file) {
  std::vector<bench::ServerNode> servers;
  if (!config_file.empty()) {
    const Result<Config> config = load_config(config_file);
    if (!config) return config.failure();
    for (const NodeConfig& node : config->nodes) servers.push_back(server_of(*config, node, 0));
  } else if (!local_dir.empty()) {
    const Result<LocalCluster> cluster = LocalCluster::open(local_dir);
    if (!cluster) return cluster.failure();
    for (const NodeConfig& node : cluster->config().nodes) {
      servers.push_back(server_of(cluster->config(), node, cluster->pid_of(node).value_or(0)));
    }
  }
  return servers;
}

}  // namespace metalog::cli
