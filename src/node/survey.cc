#include "node/survey.h"

#include <algorithm>

#include "node/probe.h"
#include "node/survey_policy.h"

namespace metalog {
namespace {

constexpr Duration kProbeTimeout = 250ms;

void add_local_facts(NodeSurvey& survey, const LocalCluster& local, const NodeConfig& node) {
  const Config& config = local.config();
  survey.local = true;
  survey.pid = local.pid_of(node);
  survey.dir = config.path_to(node.dir);
  survey.http = config.http_url(node);
  survey.socket = config.path_to(node.socket);
  if (!survey.pid && !node.pid_file.empty()) {
    survey.status.up = false;
  } else if (!survey.member || node.role == Role::kRelay) {
    survey.status.up = node.http && probe_health(*node.http, kProbeTimeout);
  }
}

// The sequencers don't hear from relays by name.
bool is_down(const NodeSurvey& node) {
  return !node.status.up && (node.local || node.status.member.role != Role::kRelay);
}

}  // namespace

Survey Survey::of(const Result<wire::ClusterStatus>& answer, const LocalCluster* local) {
  Survey survey;
  if (answer) {
    survey.cluster = *answer;
  } else {
    survey.silence = answer.failure().message;
  }
  for (const wire::NodeStatus& status : survey.cluster.nodes) survey.nodes.push_back({status, true});
  if (local != nullptr) {
    survey.configured = local->config().sequencer_options().policy;
    for (const NodeConfig& node : local->config().nodes) {
      const auto found = std::ranges::find_if(
          survey.nodes, [&](const NodeSurvey& known) { return known.status.member.name == node.name; });
      add_local_facts(
          found != survey.nodes.end() ? *found : survey.nodes.emplace_back(NodeSurvey{{node.member()}}),
          *local, node);
    }
  }
  std::ranges::stable_sort(survey.nodes, {}, [](const NodeSurvey& node) { return node.status.member.role; });
  return survey;
}

bool Survey::serving() const {
  return !cluster.shards.empty() &&
         std::ranges::all_of(cluster.shards, [](const auto& shard) { return shard.problem.empty(); });
}

std::vector<std::string> Survey::problems() const {
  std::vector<std::string> found;
  if (!silence.empty()) found.push_back(silence);
  const auto count = [&](const auto& items, auto is_wrong, const char* what) {
    const auto wrong = std::ranges::count_if(items, is_wrong);
    if (wrong > 0) found.push_back(text(wrong, " of ", items.size(), ' ', what));
  };
  const auto& shards = cluster.shards;
  count(
      shards, [](const auto& shard) { return !shard.problem.empty(); }, "shards take no appends");
  count(
      shards, [](const auto& shard) { return shard.under_replicated; }, "shards under-replicated");
  count(nodes, is_down, "nodes down or unhealthy");
  count(
      nodes, [](const auto& node) { return node.status.up && node.status.learner; }, "nodes still learning");
  count(
      nodes, [](const auto& node) { return node.status.disk_full; }, "nodes with a full disk");
  std::vector<wire::DeclaredPolicy> declared = cluster.additions.declared;
  // Whoever has edited the file may think that it applies already.
  if (configured) declared.push_back({"the file here", configured});
  std::ranges::move(policy_disputes(declared), std::back_inserter(found));
  return found;
}

}  // namespace metalog
