// The part of the status that says what is safe to stop.
#include <algorithm>
#include <set>

#include "server/sequencer/admin/host_checks.h"
#include "server/sequencer/admin/status.h"
#include "server/sequencer/health/quorum.h"

namespace metalog {
namespace {

using Nodes = std::set<Address>;

// Some other voter reaches a majority, all of which the other nodes need for their barriers and reports.
bool elects_without(const raft::Raft& raft, const Attendance& attendance, const Nodes& stopped) {
  std::vector<Address> left = raft.sequencers();
  if (std::erase_if(left, [&](Address sequencer) { return stopped.contains(sequencer); }) == 0) return true;
  std::erase_if(left, [&](Address other) {
    return !working_voter(raft, other) || !attendance.is_reached_by_other_roles(other);
  });
  return std::ranges::any_of(left, [&](Address candidate) {
    const size_t reached = std::ranges::count_if(left, [&](Address other) {
      return !attendance.complains(candidate, other) && !attendance.complains(other, candidate);
    });
    return reached >= raft::majority_of(raft.sequencers().size());
  });
}

// The nodes that each shard could go on with at once.
class Mainstays {
 public:
  Mainstays(const State& state, const Progress& progress, const std::vector<wire::NodeStatus>& nodes)
      : state_(state), by_shard_(state.shard_count()) {
    Nodes catching_up;
    for (const wire::NodeStatus& node : nodes) {
      if (node.is_catching_up()) catching_up.insert(node.member.address());
    }
    for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
      for (const Address replica : state.shard(shard).replicas) {
        const Address node = with_loop(replica, 0);
        shards_.emplace(node, shard);
        // Any of them may become the primary, so no one may fail to reach it.
        if (progress.grade(shard, replica).is_writable() && !catching_up.contains(node) &&
            progress.attendance().complaints(replica) == 0)
          by_shard_[shard].push_back(node);
      }
    }
  }

  bool suffice_without(const Nodes& stopped) const {
    return std::ranges::all_of(stopped, [&](Address node) {
      const auto [begin, end] = shards_.equal_range(node);
      return std::all_of(begin, end, [&](const auto& item) {
        return is_quorum(state_, item.second, [&](Address replica) {
          const Address host = with_loop(replica, 0);
          return !stopped.contains(host) && std::ranges::count(by_shard_[item.second], host) > 0;
        });
      });
    });
  }

 private:
  const State& state_;
  std::vector<std::vector<Address>> by_shard_;
  std::multimap<Address, ShardId> shards_;  // By the nodes of all their replicas.
};

}  // namespace

void add_safe_stops(const raft::Raft& raft, const Progress& progress,
                    const std::vector<std::string>& configured_engines, wire::ClusterStatus& status) {
  const Mainstays mainstays(raft.tip(), progress, status.nodes);
  const bool goes_on = obstacle_to_all(raft).empty();
  const auto goes_on_without = [&](const Nodes& stopped) {
    return goes_on && elects_without(raft, progress.attendance(), stopped) &&
           mainstays.suffice_without(stopped) && raft.panel().answers_without(stopped);
  };
  std::map<std::string, Nodes> domains;
  for (wire::NodeStatus& node : status.nodes) {
    node.safe_to_stop = goes_on_without({node.member.address()});
    domains[node.member.domain].insert(node.member.address());
  }
  for (const Member& engine : status.additions.engines) domains.try_emplace(engine.domain);
  domains.erase("");  // Each of those nodes is a domain of its own.
  for (const auto& [name, nodes] : domains) {
    const auto is_in_it = [&domain = name](const Member& engine) { return engine.domain == domain; };
    status.supplement.domains.push_back(
        {name, leaves_an_engine(status, configured_engines, is_in_it) && goes_on_without(nodes)});
  }
}

}  // namespace metalog
