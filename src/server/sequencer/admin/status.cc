#include "server/sequencer/admin/status.h"

#include <algorithm>

namespace metalog {
namespace {

std::string name_at(const State& state, Address loop) {
  const Member* member = state.member_at(loop);
  return member != nullptr ? member->name : "";
}

uint64_t lag_of(const State& state, const Progress& progress, ShardId shard, Address replica) {
  const Offset ordered = state.shard(shard).ordered.length;
  return ordered - std::min(ordered, progress.stored(shard, replica));
}

std::string problem_of(const State& state, const Progress& progress, ShardId id) {
  const ShardState& shard = state.shard(id);
  const size_t able = progress.count(id, [](const Grade& grade) {
    return grade.is_live() && grade.copy >= Copy::kBehind && !grade.disk_full;
  });
  if (able <= state.f()) {
    return text("it needs ", state.f() + 1, " replicas that are up and have space, and has ", able);
  }
  if (progress.live(shard.primary) && shard.primary_boot == state.boot_of(shard.primary)) {
    if (progress.serves(id)) return "";
    return text("it needs a primary and ", state.f(),
                " more replicas that are up to date, sync and can be reached");
  }
  const bool stored = progress.count(id, &Grade::may_lead) > 0;
  return stored ? "it is getting a new primary" : "no replica that is up holds all its ordered entries";
}

std::vector<Address> writable_replicas(const State& state, const Progress& progress, ShardId id) {
  std::vector<Address> replicas = state.shard(id).replicas;
  std::erase_if(replicas, [&](Address replica) { return !progress.grade(id, replica).is_writable(); });
  return replicas;
}

bool is_crowded(const State& state, const Progress& progress, const Mover& mover, ShardId id) {
  const std::vector<Address> replicas = writable_replicas(state, progress, id);
  return mover.count_spread(id, replicas) < std::min(replicas.size(), mover.wanted_count(id));
}

wire::ShardStatus shard_status(const State& state, const Progress& progress, const Mover& mover, ShardId id) {
  const ShardState& shard = state.shard(id);
  wire::ShardStatus status{
      .id = id,
      .epoch = shard.epoch,
      .primary = name_at(state, shard.primary),
      .records = shard.ordered.records.value,
      .under_replicated =
          mover.count_spread(id, writable_replicas(state, progress, id)) < mover.wanted_count(id),
      .problem = problem_of(state, progress, id)};
  for (const Address replica : shard.replicas) {
    status.replicas.push_back({name_at(state, replica), loop_of(replica),
                               progress.grade(id, replica).is_healthy(),
                               lag_of(state, progress, id, replica)});
  }
  return status;
}

wire::NodeStatus storage_status(const raft::Raft& raft, const Progress& progress, const Member& member) {
  const State& state = raft.tip();
  const Address node = member.address();
  wire::NodeStatus status{.member = member, .up = true, .draining = state.is_draining(node)};
  for (uint8_t i = 0; i < member.loops; ++i) {
    const Address loop = with_loop(node, i);
    // While the leader awaits its witnesses, it takes no other loop's reports.
    status.up &=
        progress.seems_up(loop) || (raft.witnesses().may_object() && progress.attendance().present(loop));
    status.learner |= progress.warms_up(loop);
    status.disk_full |= progress.loop(loop).disk_full;
    status.stored_bytes += progress.loop(loop).stored_bytes;
  }
  for (ShardId id = 0; id < state.shard_count(); ++id) {
    for (const Address replica : state.shard(id).replicas) {
      if (with_loop(replica, 0) != node) continue;
      ++status.replicas;
      if (replica == state.shard(id).primary) ++status.primaries;
      status.lag += lag_of(state, progress, id, replica);
    }
  }
  return status;
}

wire::NodeStatus sequencer_status(const raft::Raft& raft, const Member& member) {
  const raft::Follower* follower = raft.followers().find(member.address());
  if (follower == nullptr) return {.member = member, .up = !raft.disk_hangs(), .leader = true};
  const MetaIndex commit = raft.log().commit();
  const bool up = raft.followers().responsive(*follower) && !follower->disk_hangs;
  return {.member = member,
          .up = up,
          .learner = up && !follower->voter,
          .lag = commit - std::min(commit, follower->durable)};
}

}  // namespace

bool working_voter(const raft::Raft& raft, Address sequencer) {
  const raft::Follower* follower = raft.followers().find(sequencer);
  return follower == nullptr ? !raft.disk_hangs() : raft.followers().works(*follower);
}

size_t count_working_voters(const raft::Raft& raft, Address except) {
  return std::ranges::count_if(raft.sequencers(),
                               [&](Address other) { return other != except && working_voter(raft, other); });
}

bool can_commit(const raft::Raft& raft) {
  return count_working_voters(raft, Address()) >= raft::majority_of(raft.sequencers().size());
}

std::string obstacle_to_all(const raft::Raft& raft) {
  if (!can_commit(raft)) return "it needs a majority of the sequencers that are up and whose disks answer";
  return raft.tip().may_serve() ? obstacle_of_witnesses(raft) : kAwaitsSecondVersion;
}

std::string obstacle_of_witnesses(const raft::Raft& raft) {
  return raft.witnesses().may_object() ? raft.witnesses().obstacle() : raft.panel().obstacle();
}

std::optional<ShardId> first_shard_down(const State& tip, const Progress& progress) {
  for (ShardId shard = 0; shard < tip.shard_count(); ++shard) {
    if (!progress.serves(shard)) return shard;
  }
  return std::nullopt;
}

wire::ClusterStatus cluster_status(const raft::Raft& raft, const Progress& progress, const Mover& mover) {
  const State& tip = raft.tip();
  const State& committed = raft.log().committed();
  wire::ClusterStatus status{raft.log().term(), committed.index(), committed.tail(), committed.trims().before,
                             static_cast<uint8_t>(tip.f())};
  status.additions.policy = tip.policy();
  for (const Member& member : tip.members()) {
    if (member.role == Role::kSequencer) {
      status.nodes.push_back(sequencer_status(raft, member));
      const entry::Declaration* declared = tip.policies().declared_by(member.address());
      status.additions.declared.push_back(
          {member.name, declared != nullptr ? std::optional(declared->policy) : std::nullopt});
    } else if (member.role == Role::kStorage) {
      status.nodes.push_back(storage_status(raft, progress, member));
      if (status.nodes.back().up && raft.panel().has_failing_witness(member))
        status.additions.mistakes.push_back(
            text(member.name, " can't witness the metalog: its log says why"));
      for (uint8_t i = 0; i < member.loops; ++i) {
        const wire::Untrimmable& left = progress.loop(with_loop(member.address(), i)).untrimmable;
        status.additions.held_bytes += left.held_bytes;
        status.additions.marker_bytes += left.marker_bytes;
      }
    } else {
      status.nodes.push_back({.member = member});
    }
  }
  for (ShardId id = 0; id < tip.shard_count(); ++id) {
    status.shards.push_back(shard_status(tip, progress, mover, id));
    if (is_crowded(tip, progress, mover, id)) status.supplement.crowded_shards.push_back(id);
  }
  const auto lacks_room = [&](const wire::ShardStatus& one) {
    return one.under_replicated && mover.lacks_room(one.id);
  };
  if (const auto shard = std::ranges::find_if(status.shards, lacks_room); shard != status.shards.end())
    status.additions.mistakes.push_back(
        text("no storage node has room for another replica of shard ", shard->id,
             progress.is_freeing_room() ? " yet" : ": add one or trim the log"));
  const std::string obstacle = obstacle_to_all(raft);
  if (obstacle.empty()) return status;
  // Witnesses are replicas, so a shard that has too few of those says what ends both waits.
  const bool is_cause_of_all = obstacle != raft.panel().obstacle();
  for (wire::ShardStatus& shard : status.shards) {
    if (is_cause_of_all || shard.problem.empty()) shard.problem = obstacle;
  }
  return status;
}

}  // namespace metalog
