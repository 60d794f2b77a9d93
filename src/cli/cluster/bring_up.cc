#include "cli/cluster/bring_up.h"

#include <filesystem>
#include <fstream>
#include <thread>

#include "cli/cluster/survey.h"
#include "common/security/token.h"
#include "server/node/admin.h"
#include "server/node/probe.h"
#include "server/node/process.h"
#include "server/node/secret_file.h"
#include "server/sequencer/admin/founding_check.h"

namespace metalog {
namespace {

// Once the cluster serves, a node that is paused or has much to catch up gets only this much longer.
constexpr Duration kStragglerTime = 10s;
constexpr Duration kProbeTimeout = 1s;

std::string end_of_log(const std::string& path) {
  constexpr std::streamoff kShownBytes = 600;
  std::ifstream file(path, std::ios::ate);
  const std::streamoff size = file.tellg();
  file.seekg(std::max<std::streamoff>(0, size - kShownBytes));
  std::string line;
  if (size > kShownBytes) std::getline(file, line);
  std::string lines;
  while (std::getline(file, line)) lines += "\n  " + line;
  return lines;
}

class Starter {
 public:
  Starter(const LocalCluster& cluster, std::string token, std::map<std::string, pid_t> children = {})
      : cluster_(cluster), token_(std::move(token)), children_(std::move(children)) {}

  Result<Started> run(Duration timeout) {
    const Time deadline = monotonic_now() + timeout;
    Time straggler_deadline = kNever;
    for (;; std::this_thread::sleep_for(10ms)) {
      // In every round, since a node that was killed just now may have seemed to run in the last.
      if (const Status started = start_missing(); !started) return started.failure();
      std::string straggler;
      const std::string outage = find_outage(straggler);
      if (outage.empty() && straggler.empty()) straggler = find_unhealthy_node();
      const Time now = monotonic_now();
      if (outage.empty()) {
        straggler_deadline = std::min({straggler_deadline, deadline, now + kStragglerTime});
        if (straggler.empty() || now >= straggler_deadline)
          return Started{children_.size(), straggler.empty() ? dispute_ : straggler};
      } else if (now >= deadline) {
        return Failure{text("the cluster doesn't serve yet: ", outage, ". Its nodes are left running, and ",
                            "their logs are in ", cluster_.config().path_to("logs"))};
      }
    }
  }

 private:
  Status start_missing() {
    for (const NodeConfig& node : cluster_.config().nodes) {
      if (children_.contains(node.name) || cluster_.pid_of(node)) continue;
      const Result<pid_t> child = cluster_.start(node);
      if (!child) return child.failure();
      children_[node.name] = *child;
    }
    for (const auto& [name, child] : children_) {
      const std::optional<int> end = reap(child);
      if (!end) continue;
      const std::string log = cluster_.log_file(*cluster_.config().find(name));
      return Failure{text(name, ' ', describe_exit(*end), ". The others are left running. ", log,
                          " ends:", end_of_log(log))};
    }
    return {};
  }

  // Why the cluster can't serve. Empty if it can.
  std::string find_outage(std::string& straggler) {
    if (cluster_.config().count(Role::kEngine) == 0) return find_unhealthy_node();
    client::Client client({.endpoints = cluster_.engine_endpoints(), .token = token_, .timeout = 500ms});
    const auto status = ask_sequencer<wire::ClusterStatus>(client, wire::StatusCommand{});
    if (!status) return status.failure().message;
    if (status->shards.empty()) return "it isn't founded";
    for (const wire::NodeStatus& node : status->nodes) {
      if (node.learner && node.member.role == Role::kSequencer)
        straggler = node.member.name + " is still a learner";
      const bool configured = cluster_.config().find(node.member.name) != nullptr;
      if (configured && !node.up) straggler = node.member.name + " hasn't reached the leading sequencer";
    }
    if (!status->additions.unreachable.empty()) straggler = describe(status->additions.unreachable.front());
    dispute_ = founding_dispute(cluster_.config().file, cluster_.config().sequencer, status->shards.size(),
                                status->f);
    for (const wire::ShardStatus& shard : status->shards) {
      if (!shard.problem.empty()) return text("shard ", shard.id, ": ", shard.problem);
      if (shard.under_replicated) straggler = text("shard ", shard.id, " is under-replicated");
    }
    return {};
  }

  std::string find_unhealthy_node() const {
    for (const NodeConfig& node : cluster_.config().nodes) {
      const Status health = node.http ? probe_health(*node.http, kProbeTimeout) : Status();
      if (!health) return node.name + ": " + health.failure().message;
    }
    return {};
  }

  const LocalCluster& cluster_;
  const std::string token_;
  std::map<std::string, pid_t> children_;
  std::string dispute_;
};

}  // namespace

Result<Started> await_serving(const LocalCluster& cluster, std::map<std::string, pid_t> children,
                              Duration timeout) {
  return Starter(cluster, "", std::move(children)).run(timeout);
}

Result<Started> bring_up(const LocalCluster& cluster, Duration timeout) {
  const Config& config = cluster.config();
  if (config.secret_file.empty()) return Starter(cluster, "").run(timeout);
  const Result<Secrets> secrets = read_secrets(config.path_to(config.secret_file));
  if (!secrets) return secrets.failure();
  return Starter(cluster, *mint_token(secrets->current, {.admin = true})).run(timeout);
}

}  // namespace metalog
