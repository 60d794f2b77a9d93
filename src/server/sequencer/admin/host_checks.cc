#include "server/sequencer/admin/host_checks.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/base/text.h"

namespace metalog {
namespace {

bool has(const std::vector<Member>& nodes, const std::string& name) {
  return std::ranges::count(nodes, name, &Member::name) > 0;
}

// A storage node counts as down while any of its loops is, but the others may still be needed.
bool is_at_work(const wire::ClusterStatus& status, const wire::NodeStatus& node) {
  return node.up || std::ranges::any_of(status.shards, [&](const wire::ShardStatus& shard) {
           return std::ranges::any_of(shard.replicas, [&](const wire::ReplicaStatus& replica) {
             return replica.healthy && replica.node == node.member.name;
           });
         });
}

Failure is_needed(const std::string& what) { return {"the cluster can't do without " + what}; }

}  // namespace

bool leaves_an_engine(const wire::ClusterStatus& status, const std::vector<std::string>& configured_engines,
                      const std::function<bool(const Member&)>& is_stopped) {
  return std::ranges::any_of(status.additions.engines, [&](const Member& engine) {
    return !is_stopped(engine) &&
           (configured_engines.empty() || std::ranges::count(configured_engines, engine.name) > 0);
  });
}

Status check_safe_to_stop(const wire::ClusterStatus& status, const std::vector<Member>& own,
                          const std::vector<std::string>& configured_engines) {
  std::set<std::string> domains;
  std::map<Role, const Member*> firsts;
  for (const wire::NodeStatus& node : status.nodes) {
    const Member& member = node.member;
    if (!has(own, member.name) || !is_at_work(status, node)) continue;
    // The status judges one domain at a time. But no role stands in for another, so their verdicts add up.
    const Member* first = firsts.try_emplace(member.role, &member).first->second;
    if (first != &member && (first->domain != member.domain || member.domain.empty())) {
      return Failure{
          text(first->name, " and ", member.name,
               " are members in different failure domains, so nobody knows whether the cluster can ",
               "do without both: give them one domain, and run `metalog member add` for each")};
    }
    if (member.domain.empty() && !node.safe_to_stop) return is_needed(member.name);
    domains.insert(member.domain);
  }
  for (const Member& engine : status.additions.engines) {
    if (has(own, engine.name)) domains.insert(engine.domain);
  }
  if (domains.empty()) return {};
  domains.erase("");
  for (const std::string& name : domains) {
    const auto domain = std::ranges::find(status.supplement.domains, name, &wire::DomainStatus::name);
    if (domain == status.supplement.domains.end() || !domain->safe_to_stop)
      return is_needed("the failure domain " + name);
  }
  const auto is_stopped = [&](const Member& one) {
    return has(own, one.name) || domains.contains(one.domain);
  };
  return leaves_an_engine(status, configured_engines, is_stopped) ? Status() : is_needed("its last engine");
}

Status check_caught_up(const wire::ClusterStatus& status, const std::vector<Member>& own) {
  for (const wire::NodeStatus& node : status.nodes) {
    if (!has(own, node.member.name) || (node.up && !node.learner && !node.is_catching_up())) continue;
    return Failure{node.member.name + (node.up ? " is catching up" : " is down")};
  }
  for (const Member& node : own) {
    if (node.role == Role::kEngine && !has(status.additions.engines, node.name))
      return Failure{node.name + " is down"};
  }
  for (const wire::ShardStatus& shard : status.shards) {
    for (const wire::ReplicaStatus& replica : shard.replicas) {
      if (has(own, replica.node) && !replica.healthy)
        return Failure{text(replica.node, " lacks a part of shard ", shard.id)};
    }
  }
  return {};
}

}  // namespace metalog
