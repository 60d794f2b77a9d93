#include "cli/cluster/survey.h"

#include <algorithm>
#include <boost/algorithm/string/join.hpp>

#include "cli/cluster/survey_policy.h"
#include "client/json/answers.h"
#include "server/node/engine_list.h"
#include "server/node/probe.h"
#include "server/node/spelling.h"
#include "server/sequencer/admin/founding_check.h"
#include "server/sequencer/admin/host_checks.h"
#include "server/sequencer/admin/upgrade.h"

namespace metalog {
namespace {

constexpr Duration kProbeTimeout = 250ms;

void add_local_facts(NodeSurvey& survey, const LocalCluster& local, const NodeConfig& node) {
  const Config& config = local.config();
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

void add_local_node(Survey& survey, const LocalCluster& local, const NodeConfig& node) {
  const auto found = std::ranges::find_if(survey.nodes, [&](const NodeSurvey& known) {
    return known.status.member.name == node.name &&
           (known.member || known.status.member.endpoint == node.address.text());
  });
  NodeSurvey& known =
      found != survey.nodes.end() ? *found : survey.nodes.emplace_back(NodeSurvey{{node.member()}});
  add_local_facts(known, local, node);
  const Member& member = known.status.member;
  if (!known.member ||
      (member.endpoint == node.address.text() && spelling_key(member.domain) == spelling_key(node.domain)))
    return;
  survey.file_disputes.push_back(text("the file here gives ", node.name,
                                      " another address or domain than the cluster ",
                                      "has for it: `metalog member add ", node.name, "` applies that"));
}

std::string name_those_down(const std::vector<NodeSurvey>& nodes) {
  constexpr size_t kMaxNamed = 5;
  std::vector<std::string> names;
  for (const NodeSurvey& node : nodes) {
    if (node.status.up) continue;
    if (names.size() == kMaxNamed) return boost::join(names, ", ") + " and others";
    names.push_back(node.status.member.name);
  }
  return boost::join(names, ", ");
}

}  // namespace

Survey Survey::of(const Result<wire::FullStatus>& answer, const LocalCluster* local) {
  Survey survey;
  if (answer) {
    survey.cluster = answer->cluster;
    survey.page_bytes = answer->page_bytes;
    survey.backup = answer->backup;
  } else {
    survey.silence = answer.failure().message;
  }
  const wire::ClusterStatus& cluster = survey.cluster;
  for (const wire::NodeStatus& status : cluster.nodes) {
    const auto& unreachable = cluster.additions.unreachable;
    survey.nodes.push_back(
        {status, true, std::ranges::count(unreachable, status.member.name, &wire::Unreachable::node) > 0});
  }
  for (const Member& engine : cluster.additions.engines)
    survey.nodes.push_back({{.member = engine, .up = true}});
  for (NodeSurvey& node : survey.nodes) {
    for (const auto& [name, endpoint, release] : cluster.supplement.releases) {
      if (name == node.status.member.name && endpoint == node.status.member.endpoint) node.release = release;
    }
  }
  if (local == nullptr) {
    for (const std::string& name : cluster.extras.absent_engines)
      survey.nodes.push_back({{.member = {.name = name, .role = Role::kEngine}}});
  } else {
    const SequencerOptions options = local->config().sequencer_options();
    survey.configured = options.policy;
    survey.backup_place = local->config().backup_place().url;
    std::string dispute = founding_dispute("the file here", options, cluster.shards.size(), cluster.f);
    if (answer && !dispute.empty()) survey.file_disputes.push_back(std::move(dispute));
    for (const NodeConfig& node : local->config().nodes) add_local_node(survey, *local, node);
  }
  const auto configured = local != nullptr ? names_of_engines(local->config()) : std::vector<std::string>();
  for (NodeSurvey& node : survey.nodes) {
    const Member& own = node.status.member;
    const auto is_own = [&own](const Member& one) {
      return one.name == own.name && one.endpoint == own.endpoint;
    };
    if (own.role == Role::kEngine) node.status.safe_to_stop = leaves_an_engine(cluster, configured, is_own);
  }
  std::ranges::stable_sort(survey.nodes, {}, [](const NodeSurvey& node) { return node.status.member.role; });
  return survey;
}

std::string describe(const wire::Unreachable& unreachable) {
  const size_t others = unreachable.witnesses - unreachable.named_witnesses.size();
  return text(unreachable.node, " is up, but ", boost::join(unreachable.named_witnesses, ", "),
              others > 0 ? text(" and ", others, " more") : "", " can't connect to it");
}

bool Survey::serving() const {
  return !cluster.shards.empty() &&
         std::ranges::all_of(cluster.shards, [](const auto& shard) { return shard.problem.empty(); });
}

bool Survey::is_crowded(ShardId shard) const {
  return std::ranges::binary_search(cluster.supplement.crowded_shards, shard);
}

std::optional<std::string> Survey::upgrade_waits_for() const {
  const ClusterVersion newest = newest_version(cluster.supplement);
  if (newest == cluster.supplement.version) return std::nullopt;
  return obstacle_to_version(newest, cluster.supplement.releases);
}

std::vector<std::string> Survey::problems() const {
  std::vector<std::string> found;
  if (!silence.empty()) found.push_back(silence);
  const auto count = [&](const auto& items, auto is_wrong, Bytes what) {
    const auto wrong = std::ranges::count_if(items, is_wrong);
    if (wrong > 0) found.push_back(text(wrong, " of ", items.size(), ' ', what));
  };
  const auto& shards = cluster.shards;
  count(
      shards, [](const auto& shard) { return !shard.problem.empty(); }, "shards take no appends");
  count(
      shards, [](const auto& shard) { return shard.under_replicated; }, "shards under-replicated");
  count(
      shards, [this](const auto& shard) { return is_crowded(shard.id); },
      "shards with too many replicas in one failure domain");
  count(
      nodes, [](const auto& node) { return !node.status.up; },
      "nodes down or unhealthy (" + name_those_down(nodes) + ")");
  for (const wire::Unreachable& unreachable : cluster.additions.unreachable)
    found.push_back(describe(unreachable));
  count(
      nodes, [](const auto& node) { return node.status.up && node.status.learner; },
      "nodes still learning or warming up");
  count(
      nodes, [](const auto& node) { return node.status.is_catching_up(); }, "nodes still catching up");
  count(
      nodes, [](const auto& node) { return node.status.disk_full; }, "nodes with a full disk");
  for (const wire::Twin& twin : cluster.additions.twins)
    found.push_back(text("a second process has lately run as ", twin.node, ", on ", twin.host));
  if (workflows && workflows->overdue.late_ms > 0) {
    const auto& [prefix, late_ms, cause] = workflows->overdue;
    found.push_back(text("the schedule ", json::quoted(prefix), " is overdue by ", late_ms / 1000, " s",
                         cause.empty() ? "" : ": " + cause));
  }
  if (backup && !backup->problem.empty()) found.push_back("the backup is held up (" + backup->problem + ')');
  if (backup && backup->lag >= 1min) found.push_back(text("the backup is ", backup->lag / 1s, " s behind"));
  found.insert(found.end(), file_disputes.begin(), file_disputes.end());
  // The sequencers' files are usually alike, and one of them says enough.
  if (file_disputes.empty() && !cluster.additions.mistakes.empty())
    found.push_back(cluster.additions.mistakes.front());
  std::vector<wire::DeclaredPolicy> declared = cluster.additions.declared;
  // Whoever has edited the file may think that it applies already.
  if (configured) declared.push_back({"the file here", configured});
  std::ranges::move(policy_disputes(declared), std::back_inserter(found));
  return found;
}

}  // namespace metalog
