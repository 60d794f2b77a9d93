// A cluster on this machine, in one folder, as `metalog up` makes it:
//   cluster.toml, NAME/ (a node's data), logs/NAME.log and run/NAME.pid.
#pragma once

#include <sys/types.h>

#include <map>

#include "server/node/config.h"
#include "server/runtime/system.h"

namespace metalog {

// How many nodes of each role, and how many loops each has.
struct Shape {
  struct Group {
    size_t nodes = 0;
    uint8_t loops = 1;
  };
  std::map<Role, Group> groups;
};

class LocalCluster {
 public:
  static std::string config_file(const std::string& dir) { return dir + "/cluster.toml"; }
  // Fails with ENOENT, and advice, if `dir` holds no cluster.
  static Result<LocalCluster> open(const std::string& dir);
  // The nodes that have pid files in `dir`, and nothing else: enough to stop them when the file has a
  // mistake.
  static LocalCluster of_pid_files(const std::string& dir);
  // Gives `config` an ID and nodes on free ports, and saves it. Nothing runs yet.
  static Result<LocalCluster> create(const std::string& dir, Config config, const Shape& shape);

  const Config& config() const { return config_; }
  std::string log_file(const NodeConfig& node) const { return config_.path_to("logs/" + node.name + ".log"); }
  std::optional<pid_t> pid_of(const NodeConfig& node) const;
  std::vector<std::string> engine_endpoints() const;

  // In the background. Returns the child's ID.
  Result<pid_t> start(const NodeConfig& node) const;
  // Returns how many were running. It signals only processes that hold these nodes' pid files.
  Result<size_t> stop(std::span<const NodeConfig> nodes) const;

  // These save the configuration.
  // A function that has the prefix already keeps its other keys. Returns whether anything changed.
  Result<bool> set_function_urls(const std::vector<dispatcher::Function>& given);
  Status add_node(const std::string& name, Role role, const std::vector<ShardId>& pinned_shards);
  Status remove_node(const std::string& name);

 private:
  explicit LocalCluster(Config config) : config_(std::move(config)) {}

  // Gives it ports and paths. The sockets in `held` keep the ports from being chosen twice.
  Status place_node(NodeConfig node, std::vector<Fd>& held);
  Result<Endpoint> free_port(std::vector<Fd>& held) const;
  Status save() const;

  Config config_;
};

}  // namespace metalog
