#include "node/host.h"

#include <ifaddrs.h>
#include <netinet/in.h>
#include <sys/wait.h>

#include <boost/algorithm/string/predicate.hpp>
#include <map>
#include <set>

#include "node/process.h"
#include "runtime/logging.h"
#include "runtime/poller.h"

namespace metalog {
namespace {

constexpr Duration kRestartDelay = 1s;

// Trying to listen would prove nothing: with ip_nonlocal_bind, any address can be listened on.
bool is_this_machine(const Endpoint& endpoint) {
  const auto addresses = resolve(endpoint);
  ifaddrs* interfaces = nullptr;
  if (!addresses || getifaddrs(&interfaces) != 0) return false;
  std::set<std::string> own;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress address;
    std::memcpy(address.get(), entry->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    own.insert(address.endpoint().host);
  }
  freeifaddrs(interfaces);
  return std::ranges::any_of(*addresses, [&](const SocketAddress& address) {
    const std::string ip = address.endpoint().host;
    return is_loopback(ip) || own.contains(ip);
  });
}

std::vector<std::string> nodes_here(const Config& config, const std::string& host) {
  std::map<std::string, bool> is_here;
  std::vector<std::string> names;
  for (const NodeConfig& node : config.nodes) {
    const auto [found, fresh] = is_here.try_emplace(node.address.host);
    if (fresh) {
      found->second = host.empty() ? is_this_machine(node.address) : boost::iequals(host, node.address.host);
    }
    if (found->second) names.push_back(node.name);
  }
  return names;
}

class Supervisor {
 public:
  Supervisor(const Config& config, const HostOptions& options) : config_(config), options_(options) {}

  Status run(const std::vector<std::string>& names) {
    for (const std::string& name : names) children_.push_back({.name = name});
    Poller poller;
    CHECK(poller.watch(signals_.fd(), 0));
    while (true) {
      pass_signals_on();
      std::erase_if(children_, [this](Child& child) { return !tend(child); });
      if (children_.empty()) break;
      Time due = kNever;
      for (const Child& child : children_) due = std::min(due, child.start_at);
      poller.wait(due);
    }
    if (failed_.empty()) return {};
    return Failure{"these nodes failed:" + failed_};
  }

 private:
  struct Child {
    std::string name;
    pid_t pid = 0;  // Zero while it waits to start.
    Time start_at{};
  };

  void pass_signals_on() {
    for (int signal = signals_.take(); signal != 0; signal = signals_.take()) {
      if (signal == SIGCHLD) continue;
      stopping_ = true;
      for (const Child& child : children_) {
        if (child.pid != 0) kill(child.pid, signal);
      }
    }
  }

  // Returns false once the child is gone for good.
  bool tend(Child& child) {
    if (child.pid == 0) return !stopping_ && (monotonic_now() < child.start_at || start(child));
    const std::optional<int> end = reap(child.pid);
    if (!end) return true;
    if (*end == 0 || (stopping_ && WIFSIGNALED(*end))) return false;
    if (!WIFSIGNALED(*end) || options_.leave_dead) return fail(child, describe_exit(*end));
    log_line(Severity::kError, "host", child.name + " " + describe_exit(*end) + ", and starts again");
    child.pid = 0;
    child.start_at = monotonic_now() + kRestartDelay;
    return true;
  }

  bool start(Child& child) {
    std::vector<std::string> arguments{"node", "--config", config_.file, "--name", child.name};
    arguments.insert(arguments.end(), options_.node_arguments.begin(), options_.node_arguments.end());
    const Result<pid_t> pid = spawn_self(std::move(arguments));
    if (!pid) return fail(child, "didn't start: " + pid.failure().message);
    child.pid = *pid;
    child.start_at = kNever;
    log_line(Severity::kInfo, "host", text(child.name, " is process ", child.pid));
    return true;
  }

  bool fail(const Child& child, const std::string& how) {
    log_line(Severity::kError, "host", child.name + " " + how);
    failed_ += " " + child.name;
    return false;
  }

  const Config& config_;
  const HostOptions& options_;
  Signals signals_{SIGTERM, SIGINT, SIGCHLD};
  std::vector<Child> children_;
  bool stopping_ = false;
  std::string failed_;
};

}  // namespace

Status run_host(const Config& config, const HostOptions& options) {
  const std::vector<std::string> names = nodes_here(config, options.host);
  if (!names.empty()) return Supervisor(config, options).run(names);
  if (!options.host.empty()) return Failure{config.file + " has no node on the host '" + options.host + "'"};
  return Failure{config.file + " has no node on any of this machine's addresses: name the host"};
}

}  // namespace metalog
