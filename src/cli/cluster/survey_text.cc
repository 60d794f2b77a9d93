#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "cli/cluster/survey.h"
#include "cli/cluster/survey_policy.h"
#include "client/json/answers.h"
#include "server/node/quantity.h"
#include "server/ordering/incarnations.h"

namespace metalog {
namespace {

using Row = std::vector<std::string>;

// Empty unless there is a row besides the heading. It leaves out the columns that no such row fills.
std::string format_table(const std::vector<Row>& rows) {
  if (rows.size() < 2) return {};
  std::vector<size_t> widths(rows[0].size());
  for (const Row& row : std::span(rows).subspan(1)) {
    for (size_t i = 0; i < row.size(); ++i) {
      if (!row[i].empty()) widths[i] = std::max({widths[i], row[i].size(), rows[0][i].size()});
    }
  }
  std::string table = "\n";
  for (const Row& row : rows) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) {
      if (widths[i] > 0) line += row[i] + std::string(widths[i] + 2 - row[i].size(), ' ');
    }
    table += boost::trim_right_copy(line) + '\n';
  }
  return table;
}

std::string state_of(const NodeSurvey& node, bool heard) {
  const wire::NodeStatus& status = node.status;
  if (heard && !node.member && status.member.role != Role::kEngine) return "not a member";
  if (!status.up && node.pid) return "unhealthy";
  if (!status.up) return "down";
  Row states;
  if (node.unreachable) states.emplace_back("unreachable");
  if (status.leader) states.emplace_back("leader");
  if (status.learner) states.emplace_back(status.member.role == Role::kStorage ? "warming up" : "learner");
  if (status.draining) states.emplace_back("draining");
  if (status.disk_full) states.emplace_back("disk full");
  return states.empty() ? "up" : boost::join(states, ", ");
}

Row row_of(const NodeSurvey& node, bool heard) {
  const wire::NodeStatus& status = node.status;
  Row row{status.member.name,     state_of(node, heard),
          node.release.name,      node.pid ? text(*node.pid) : "",
          status.member.endpoint, node.http};
  const Role role = status.member.role;
  if (role == Role::kEngine ? !heard : !node.member || role == Role::kRelay) return row;
  row.emplace_back(status.safe_to_stop ? "yes" : "NO");
  if (role == Role::kEngine) return row;
  row.push_back(text(status.lag));
  if (role != Role::kStorage) return row;
  row.insert(row.end(),
             {text(status.primaries, '/', status.replicas), text(status.stored_bytes / kMiB, " MiB")});
  return row;
}

Row row_of(const wire::ShardStatus& shard, bool is_crowded) {
  Row replicas;
  for (const wire::ReplicaStatus& replica : shard.replicas) {
    replicas.push_back(replica.node + (replica.healthy ? "" : text(" (unhealthy, lag ", replica.lag, ')')));
  }
  const char* lack = is_crowded ? "crowded in one domain" : "under-replicated";
  const std::string note = shard.problem.empty() && shard.under_replicated ? lack : shard.problem;
  return {text(shard.id), text(shard.epoch),           text(shard.records),
          shard.primary,  boost::join(replicas, ", "), note};
}

std::string line_of(const dispatcher::Overview& overview) {
  constexpr uint64_t kFreshMs = 5000;
  if (overview.dispatchers.empty()) return "Workflows: no dispatcher is at work.\n";
  const uint64_t age_ms = std::max(unix_time_ms(), overview.time_ms) - overview.time_ms;
  const bool is_overdue = age_ms > kFreshMs && overview.due_ms < unix_time_ms() - kFreshMs;
  const auto [running, waiting, retrying] = overview.counts;
  return text(
      "Workflows: ", running, " running, ", waiting, " waiting, ", retrying, " retrying, dispatched by ",
      boost::join(overview.dispatchers, ", "),
      is_overdue ? text(", but none has been heard for ", age_ms / 1000, " s") : "", ".\n",
      overview.paused.empty()
          ? ""
          : text("A restore has paused ", overview.paused.size(),
                 " of the functions. None of those is called until you run `metalog functions resume`.\n"));
}

std::string line_of(const wire::BackupStatus& backup) {
  return text(
      "Backup: ", backup.is_known ? "" : "catching up, at least ", backup.lag / 1s, '.',
      backup.lag / 100ms % 10, " s behind",
      backup.unswept_erasures > 0 ? text(", with ", backup.unswept_erasures, " erasures to sweep") : "",
      ".\n");
}

std::string line_of(const std::vector<wire::DomainStatus>& domains) {
  Row safe;
  for (const auto& [name, safe_to_stop] : domains) {
    if (safe_to_stop) safe.push_back(name);
  }
  return text("Failure domains that are safe to stop, one at a time: ",
              safe.empty()                    ? "none"
              : safe.size() == domains.size() ? "all"
                                              : boost::join(safe, ", "),
              ".\n");
}

}  // namespace

std::string format_quotas(const std::vector<wire::QuotaStatus>& quotas) {
  const auto escaped = [](Bytes name) {
    const std::string quoted = json::quoted(name);
    return quoted.substr(1, quoted.size() - 2);
  };
  const auto size = [](uint64_t bytes) {
    return bytes < 10 * kMiB ? text(bytes / kKiB, "KiB") : text(bytes / kMiB, "MiB");
  };
  std::vector<Row> rows{{"TENANT", "CALLS A SECOND", "STORED", "HELD PAST TRIMS", "PREFIXES"}};
  for (const auto& [quota, rate, stored_bytes, held_bytes] : quotas) {
    Row prefixes;
    for (const std::string& prefix : quota.prefixes) prefixes.push_back(escaped(prefix) + '*');
    rows.push_back(
        {escaped(quota.tenant), text(rate, quota.rate > 0 ? text(" of ", quota.rate) : ""),
         size(stored_bytes) +
             (quota.stored_bytes > 0 ? " of " + format_quantity(quota.stored_bytes, Unit::kBytes) : ""),
         size(held_bytes), boost::join(prefixes, " ")});
  }
  return boost::trim_left_copy(format_table(rows));
}

std::string format_text(const Survey& survey, bool all_shards) {
  const wire::ClusterStatus& cluster = survey.cluster;
  const bool heard = survey.silence.empty();
  const Row problems = survey.problems();
  std::string out =
      problems.empty()
          ? "Healthy.\n"
          : text(survey.serving() ? "Serving, but: " : "NOT SERVING: ", boost::join(problems, "; "), ".\n");
  if (heard) {
    out += text("Tail ", cluster.tail,
                cluster.trimmed_before > SeqNum(1) ? text(", trimmed before ", cluster.trimmed_before) : "",
                ", ", cluster.shards.size(), " shards, f = ", int{cluster.f}, ", term ", cluster.term,
                ", cluster version ", cluster.supplement.version, ".\n");
    if (const auto obstacle = survey.upgrade_waits_for()) {
      out += obstacle->empty()
                 ? "Every node runs the new release. `metalog upgrade finalize` ends the upgrade.\n"
                 : text("An upgrade is under way. Finalizing it waits for ", *obstacle, ".\n");
    }
    if (const auto restore = cluster.supplement.restore)
      out += text("Last restore: ", format_restore_id(*restore), ".\n");
    const std::string retention = format_retention(cluster.additions.policy.retention);
    out += text("Retention: ", retention.empty() ? "none" : retention, ".\n");
    const Retention& limits = cluster.additions.policy.retention;
    if (const auto shard = cluster.extras.shard_down; shard && limits.age + limits.forget_age > 0s)
      out += text("No record ages while shard ", *shard,
                  " doesn't serve, so the other shards' disks may fill.\n");
    if (cluster.trimmed_before > SeqNum(1)) {
      out += text("Left by trims, on all replicas: ", cluster.additions.held_bytes / kKiB,
                  " KiB of held records, ", cluster.additions.marker_bytes / kKiB, " KiB of markers.\n");
    }
    if (survey.page_bytes > 0)
      out += text("Tag pages, on all nodes: ", survey.page_bytes / kKiB,
                  " KiB, which give way as disks fill.\n");
  }
  if (cluster.supplement.domains.size() > 1) out += line_of(cluster.supplement.domains);
  if (survey.backup) out += line_of(*survey.backup);
  if (survey.backup && !survey.backup_place.empty())
    out += text("It backs up to ", survey.backup_place, '\n');
  if (survey.workflows) out += line_of(*survey.workflows);
  std::vector<Row> nodes{
      {"NODE", "STATE", "RELEASE", "PID", "ADDRESS", "HTTP", "SAFE TO STOP", "LAG", "PRIMARY", "STORED"}};
  for (const NodeSurvey& node : survey.nodes) nodes.push_back(row_of(node, heard));
  std::vector<Row> shards{{"SHARD", "EPOCH", "RECORDS", "PRIMARY", "REPLICAS", "PROBLEM"}};
  for (const wire::ShardStatus& shard : cluster.shards) {
    if (all_shards || shard.under_replicated || !shard.problem.empty())
      shards.push_back(row_of(shard, survey.is_crowded(shard.id)));
  }
  const std::string quotas = format_quotas(cluster.supplement.quotas);
  return out + format_table(nodes) + format_table(shards) + (quotas.empty() ? "" : '\n' + quotas);
}

}  // namespace metalog
