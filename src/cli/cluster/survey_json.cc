#include <nlohmann/json.hpp>

#include "cli/cluster/survey.h"
#include "server/http/quota_json.h"
#include "server/ordering/incarnations.h"

namespace metalog {
namespace {

using Json = nlohmann::ordered_json;

Json or_null(const std::string& value) { return value.empty() ? Json() : Json(value); }

Json json_of(const NodeSurvey& node) {
  const wire::NodeStatus& status = node.status;
  return {{"name", status.member.name},
          {"role", name_of(status.member.role)},
          {"release", or_null(node.release.name)},
          {"pid", node.pid.value_or(0) > 0 ? Json(*node.pid) : Json()},
          {"dir", or_null(node.dir)},
          {"leader", status.leader},
          {"http", or_null(node.http)},
          {"address", status.member.endpoint},
          {"socket", or_null(node.socket)},
          {"domain", status.member.domain},
          {"loops", status.member.loops},
          {"member", node.member},
          {"up", status.up},
          {"unreachable", node.unreachable},
          {"learner", status.learner},
          {"draining", status.draining},
          {"disk_full", status.disk_full},
          {"safe_to_stop", status.safe_to_stop},
          {"lag", status.lag},
          {"stored_bytes", status.stored_bytes},
          {"replicas", status.replicas},
          {"primaries", status.primaries}};
}

Json json_of(const dispatcher::Overview& overview) {
  return {{"running", overview.counts.running},   {"waiting", overview.counts.waiting},
          {"retrying", overview.counts.retrying}, {"dispatchers", overview.dispatchers},
          {"paused_functions", overview.paused},  {"time", overview.time_ms}};
}

Json json_of(const wire::ShardStatus& shard) {
  Json names = Json::array();
  Json details = Json::array();
  for (const wire::ReplicaStatus& replica : shard.replicas) {
    names.push_back(replica.node);
    details.push_back(
        {{"node", replica.node}, {"loop", replica.loop}, {"healthy", replica.healthy}, {"lag", replica.lag}});
  }
  return {{"id", shard.id},           {"primary", or_null(shard.primary)},
          {"replicas", names},        {"epoch", shard.epoch.value},
          {"records", shard.records}, {"under_replicated", shard.under_replicated},
          {"problem", shard.problem}, {"replica_status", details}};
}

Json json_of(const Retention& retention, Duration id_window) {
  return {{"age_ms", retention.age / 1ms},
          {"size_bytes", retention.size_bytes},
          {"forget_age_ms", retention.forget_age / 1ms},
          {"ids_ms", id_window / 1ms}};
}

Json json_of(const wire::DomainStatus& domain) {
  return {{"name", domain.name}, {"safe_to_stop", domain.safe_to_stop}};
}

Json json_of(const wire::BackupStatus& backup) {
  return {{"lag_ms", backup.lag / 1ms},
          {"catching_up", !backup.is_known},
          {"unswept_erasures", backup.unswept_erasures},
          {"problem", or_null(backup.problem)}};
}

Json json_of(const wire::Twin& twin) { return {{"node", twin.node}, {"host", twin.host}}; }

Json list_of(const auto& items) {
  Json list = Json::array();
  for (const auto& item : items) list.push_back(json_of(item));
  return list;
}

}  // namespace

std::string format_json(const Survey& survey) {
  const wire::ClusterStatus& cluster = survey.cluster;
  const auto known = [&](uint64_t number) { return survey.silence.empty() ? Json(number) : Json(); };
  const std::optional<std::string> upgrade = survey.upgrade_waits_for();
  const Json all{
      {"serving", survey.serving()},
      {"problems", survey.problems()},
      {"cluster_version", known(cluster.supplement.version.value)},
      {"upgrade", upgrade ? Json{{"ready", upgrade->empty()}, {"waiting_for", or_null(*upgrade)}} : Json()},
      {"term", known(cluster.term.value)},
      {"index", known(cluster.index.value)},
      {"tail", known(cluster.tail.value)},
      {"trimmed_before", known(cluster.trimmed_before.value)},
      {"held_bytes", known(cluster.additions.held_bytes)},
      {"marker_bytes", known(cluster.additions.marker_bytes)},
      {"page_bytes", known(survey.page_bytes)},
      {"restore", cluster.supplement.restore ? Json(format_restore_id(*cluster.supplement.restore)) : Json()},
      {"f", known(cluster.f)},
      {"retention", survey.silence.empty()
                        ? json_of(cluster.additions.policy.retention, cluster.supplement.id_window)
                        : Json()},
      {"workflows", survey.workflows ? json_of(*survey.workflows) : Json()},
      {"backup", survey.backup ? json_of(*survey.backup) : Json()},
      {"twins", list_of(cluster.additions.twins)},
      {"crowded_shards", cluster.supplement.crowded_shards},
      {"quotas", Json::parse(http::json_of(cluster.supplement.quotas))},
      {"domains", list_of(cluster.supplement.domains)},
      {"nodes", list_of(survey.nodes)},
      {"shards", list_of(cluster.shards)}};
  return all.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string render_status(const wire::FullStatus& cluster, std::optional<dispatcher::Overview> workflows) {
  Survey survey = Survey::of(cluster, nullptr);
  survey.workflows = std::move(workflows);
  return format_json(survey);
}

}  // namespace metalog
