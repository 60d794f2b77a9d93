#include "cli/cluster/local_cluster.h"

#include <filesystem>
#include <fstream>
#include <thread>

#include "server/node/config_file.h"
#include "server/node/files.h"
#include "server/node/local_endpoints.h"
#include "server/node/process.h"
#include "server/runtime/socket.h"

namespace metalog {
namespace {

constexpr Duration kStopTimeout = 10s;

std::string pid_file_of(const std::string& name) { return "run/" + name + ".pid"; }

// Ports that outgoing connections never draw, so that a node finds its own free when it restarts.
std::pair<uint16_t, uint16_t> quiet_ports() {
  constexpr int kLowest = 10'000;
  constexpr int kHighest = 65'535;
  constexpr int kEnough = 4000;
  int first_drawn = 32'768;
  int last_drawn = 60'999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_drawn >> last_drawn;
  if (first_drawn - kLowest >= kEnough) return {kLowest, first_drawn - 1};
  return {kHighest - last_drawn >= kEnough ? last_drawn + 1 : kLowest, kHighest};
}

bool all_gone_within(const std::vector<pid_t>& pids, Duration timeout) {
  const Time deadline = monotonic_now() + timeout;
  for (const pid_t pid : pids) {
    for (; !is_gone(pid); std::this_thread::sleep_for(2ms)) {
      if (monotonic_now() >= deadline) return false;
    }
  }
  return true;
}

}  // namespace

Result<std::vector<std::string>> local_endpoints(const std::string& dir) {
  const Result<LocalCluster> cluster = LocalCluster::open(dir);
  if (!cluster) return cluster.failure();
  if (cluster->config().count(Role::kEngine) == 0) return Failure{"the cluster in " + dir + " has no engine"};
  return cluster->engine_endpoints();
}

Result<LocalCluster> LocalCluster::open(const std::string& dir) {
  if (dir.empty()) return Failure{"the folder's name is empty"};
  Result<Config> config = load_config(config_file(dir));
  if (config) return LocalCluster(std::move(*config));
  if (config.failure().error_number != ENOENT) return config.failure();
  return Failure{
      "there is no cluster in " + dir + " (`metalog up` starts one, and --dir names another folder)", ENOENT};
}

LocalCluster LocalCluster::of_pid_files(const std::string& dir) {
  Config config;
  config.file = config_file(dir);
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(dir + "/run", ignored)) {
    const std::string name = file.path().stem();
    config.nodes.push_back({.name = name, .pid_file = pid_file_of(name)});
  }
  return LocalCluster(std::move(config));
}

Result<LocalCluster> LocalCluster::create(const std::string& dir, Config config, const Shape& shape) {
  config.file = std::filesystem::absolute(config_file(dir));
  config.cluster = ClusterId{random_id()};
  LocalCluster cluster(std::move(config));
  raise_file_limit();
  std::vector<Fd> held;
  for (const auto& [role, group] : shape.groups) {
    for (size_t i = 0; i < group.nodes; ++i) {
      const Status placed =
          cluster.place_node({.name = text(name_of(role), i), .role = role, .loops = group.loops}, held);
      if (!placed) return placed.failure();
    }
  }
  if (const Status saved = cluster.save(); !saved) return saved.failure();
  return cluster;
}

Status LocalCluster::place_node(NodeConfig node, std::vector<Fd>& held) {
  for (Endpoint* endpoint : {&node.address, &node.http.emplace()}) {
    Result<Endpoint> found = free_port(held);
    if (!found) return found.failure();
    *endpoint = std::move(*found);
  }
  // Processes of one machine stand in for machines.
  node.domain = node.name;
  node.dir = node.name;
  node.pid_file = pid_file_of(node.name);
  if (node.role == Role::kEngine) node.socket = node.dir + "/engine.sock";
  config_.nodes.push_back(std::move(node));
  return {};
}

Result<Endpoint> LocalCluster::free_port(std::vector<Fd>& held) const {
  const auto [lowest, highest] = quiet_ports();
  for (int tries = 0; tries < 10'000; ++tries) {
    const Endpoint endpoint{"127.0.0.1",
                            static_cast<uint16_t>(lowest + random_id() % (highest - lowest + 1))};
    const auto has_it = [&](const NodeConfig& node) {
      return node.address == endpoint || node.http == endpoint;
    };
    if (std::ranges::any_of(config_.nodes, has_it)) continue;
    Result<Fd> socket = listen_on(endpoint);
    if (!socket && socket.failure().error_number == EADDRINUSE) continue;
    if (!socket) return socket.failure();
    held.push_back(std::move(*socket));
    return endpoint;
  }
  return Failure{"can't find a free port"};
}

Status LocalCluster::save() const {
  if (Status checked = check_config(config_); !checked) return checked;
  // A function's headers may be secret, and the file's permissions set for that.
  const std::string content = format_config(config_);
  return std::filesystem::exists(config_.file) ? rewrite_file(config_.file, content)
                                               : replace_file(config_.file, content);
}

Result<bool> LocalCluster::set_function_urls(const std::vector<dispatcher::Function>& given) {
  std::vector<dispatcher::Function>& functions = config_.functions;
  const std::vector<dispatcher::Function> before = functions;
  for (const dispatcher::Function& function : given) {
    const auto found = std::ranges::find(functions, function.prefix, &dispatcher::Function::prefix);
    found == functions.end() ? functions.push_back(function) : void(found->url = function.url);
  }
  if (functions == before) return false;
  const Status saved = save();
  return saved ? Result(true) : saved.failure();
}

Status LocalCluster::add_node(const std::string& name, Role role, const std::vector<ShardId>& pinned_shards) {
  if (Status checked = check_node_name(name); !checked) return checked;
  if (name == "logs" || name == "run" || name == "cluster.toml")
    return Failure{"the name " + name + " is reserved"};
  const auto sibling = std::ranges::find(config_.nodes, role, &NodeConfig::role);
  const uint8_t loops = sibling == config_.nodes.end() ? 1 : sibling->loops;
  std::vector<Fd> held;
  const Status placed =
      place_node({.name = name, .role = role, .loops = loops, .pinned_shards = pinned_shards}, held);
  return placed ? save() : placed;
}

Status LocalCluster::remove_node(const std::string& name) {
  std::erase_if(config_.nodes, [&](const NodeConfig& node) { return node.name == name; });
  return save();
}

std::optional<pid_t> LocalCluster::pid_of(const NodeConfig& node) const {
  return pid_file_holder(config_.path_to(node.pid_file));
}

std::vector<std::string> LocalCluster::engine_endpoints() const {
  std::vector<std::string> endpoints;
  for (const NodeConfig& node : config_.nodes) {
    if (node.role != Role::kEngine) continue;
    const std::string socket = config_.path_to(node.socket);
    const bool by_socket =
        config_.local_transport == LocalTransport::kUnix && !socket.empty() && SocketAddress::of_path(socket);
    endpoints.push_back(by_socket ? "unix:" + socket : node.address.text());
  }
  return endpoints;
}

Result<pid_t> LocalCluster::start(const NodeConfig& node) const {
  if (node.pid_file.empty()) {
    return Failure{config_.file + ": " + node.name + " has no pid_file, so it couldn't be found again"};
  }
  if (const Status made = make_folders(config_.path_to("logs")); !made) return made.failure();
  return spawn_self({"node", "--config", config_.file, "--name", node.name}, log_file(node));
}

Result<size_t> LocalCluster::stop(std::span<const NodeConfig> nodes) const {
  std::vector<pid_t> pids;
  // SIGINT, since with all of them stopping there is no one to hand over to.
  for (const int signal : {SIGINT, SIGKILL}) {
    for (const NodeConfig& node : nodes) {
      const std::optional<pid_t> pid = pid_of(node);
      if (!pid) continue;
      if (*pid == 0) return Failure{node.name + " runs in another container, and must be stopped there"};
      // A paused process takes no notice until it goes on.
      if ((kill(*pid, SIGCONT) != 0 || kill(*pid, signal) != 0) && errno != ESRCH) {
        return system_failure("can't stop " + node.name);
      }
      if (signal == SIGINT) pids.push_back(*pid);
    }
    if (all_gone_within(pids, kStopTimeout)) return pids.size();
  }
  return Failure{"some nodes are still running, even after SIGKILL"};
}

}  // namespace metalog
