#include "server/node/host.h"

#include <sys/wait.h>

#include "server/node/machine.h"
#include "server/node/node.h"
#include "server/node/process.h"
#include "server/node/spelling.h"
#include "server/runtime/logging.h"
#include "server/runtime/poller.h"

namespace metalog {
namespace {

constexpr Duration kRestartDelay = 1s;
constexpr Duration kLookAgainInterval = 2s;

class Supervisor {
 public:
  Supervisor(const Config& config, const HostOptions& options) : config_(config), options_(options) {}

  Status run() {
    if (Status found = find_nodes(); !found) return found;
    Poller poller;
    CHECK(poller.watch(signals_.fd(), 0));
    while (true) {
      pass_signals_on();
      if (monotonic_now() >= look_again_at_ && !stopping_) look_again();
      std::erase_if(children_, [this](Child& child) { return !tend(child); });
      if (children_.empty()) break;
      // Then the mistake is likely one that a person must mend. The service manager starts this again.
      if (!halted_ && !stopping_ && std::ranges::all_of(children_, &Child::failed))
        return Failure{"none of this host's nodes can start"};
      Time due = stopping_ ? kNever : look_again_at_;
      for (const Child& child : children_) due = std::min(due, child.start_at);
      poller.wait(due);
    }
    if (failed_.empty()) return {};
    return Failure{"these nodes failed:" + failed_, halted_ ? kHalted : 0};
  }

 private:
  struct Child {
    std::string name;
    pid_t pid = 0;  // Zero while it waits to start.
    Time start_at{};
    bool failed = false;  // It waits because it exited with an error, and not after a crash.
  };

  Status find_nodes() {
    const std::string wanted = spelling_key(options_.host);
    std::set<std::string> hosts;
    for (const NodeConfig& node : config_.nodes) {
      if (wanted.empty() || spelling_key(node.address.host) == wanted) hosts.insert(node.address.host);
    }
    if (wanted.empty()) return find_own_nodes(hosts);
    if (hosts.empty()) return Failure{config_.file + " has no node on the host '" + options_.host + "'"};
    for (const std::string& host : hosts) add_nodes_of(host);
    return {};
  }

  Status find_own_nodes(const std::set<std::string>& hosts) {
    const OwnHosts own = find_own_hosts(hosts);
    if (own.empty())
      return Failure{config_.file + " has no node on any of this machine's addresses: name the host"};
    bool ran_before = false;
    for (const NodeConfig& node : config_.nodes) {
      if (!has_data_here(config_, node)) continue;
      ran_before = true;
      if (own.contains(node.address.host) || !awaited_.insert(node.address.host).second) continue;
      log_line(
          Severity::kWarning, "host",
          text(node.name, " has a folder here, and waits until ", node.address.host, " is this machine"));
      look_again_at_ = monotonic_now() + kLookAgainInterval;
    }
    if (Status checked = check_one_domain(config_, own); !checked) {
      // Keeping nodes that hold data down would only take more copies away.
      if (!ran_before) return checked;
      log_line(Severity::kWarning, "host", checked.failure().message);
    }
    for (const auto& [host, address] : own) add_nodes_of(host);
    return {};
  }

  // At boot, one of a machine's addresses or names may come later than another.
  void look_again() {
    for (const auto& [host, address] : find_own_hosts(awaited_)) {
      awaited_.erase(host);
      add_nodes_of(host);
    }
    look_again_at_ = awaited_.empty() ? kNever : monotonic_now() + kLookAgainInterval;
  }

  void add_nodes_of(const std::string& host) {
    for (const NodeConfig& node : config_.nodes) {
      if (node.address.host == host) children_.push_back({.name = node.name});
    }
  }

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
    if (stopping_ && (*end == 0 || WIFSIGNALED(*end))) return false;
    if (*end == 0) {
      // A node ends well only after a signal, and this process has sent none.
      if (!options_.leave_dead) return start_later(child, "was stopped by another process", false);
      log_line(Severity::kWarning, "host", child.name + " was stopped by another process");
      return false;
    }
    const bool halted = WIFEXITED(*end) && WEXITSTATUS(*end) == kHaltedExitStatus;
    halted_ |= halted;
    if (halted || stopping_ || options_.leave_dead) return fail(child, describe_exit(*end));
    return start_later(child, describe_exit(*end), !WIFSIGNALED(*end));
  }

  static bool start_later(Child& child, const std::string& how, bool failed) {
    log_line(Severity::kError, "host", child.name + " " + how + ", and starts again");
    child = {child.name, 0, monotonic_now() + kRestartDelay, failed};
    return true;
  }

  bool start(Child& child) {
    std::vector<std::string> arguments{"node", "--config", config_.file, "--name", child.name};
    arguments.insert(arguments.end(), options_.node_arguments.begin(), options_.node_arguments.end());
    const Result<pid_t> pid = spawn_self(std::move(arguments));
    if (!pid) return start_later(child, "didn't start: " + pid.failure().message, true);
    child = {child.name, *pid, kNever};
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
  std::set<std::string>
      awaited_;  // Hosts that aren't this machine yet, though their nodes' folders are here.
  Time look_again_at_ = kNever;
  bool stopping_ = false;
  bool halted_ = false;
  std::string failed_;
};

}  // namespace

Status run_host(const Config& config, const HostOptions& options) {
  return Supervisor(config, options).run();
}

}  // namespace metalog
