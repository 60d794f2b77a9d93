// The cluster's health, as its leading sequencer sees it.
#pragma once

#include "common/wire/admin.h"
#include "server/sequencer/placement/mover.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

wire::ClusterStatus cluster_status(const raft::Raft& raft, const Progress& progress, const Mover& mover);

// Adds the engines, whether relays are up, and what the nodes complain of.
void add_attendance(const State& state, const Attendance& attendance, wire::ClusterStatus& status);

// After those, says which nodes and which whole failure domains the cluster would go on without.
// That takes sequencers, witnesses, replicas and, as in host_checks.h, an engine.
void add_safe_stops(const raft::Raft& raft, const Progress& progress,
                    const std::vector<std::string>& configured_engines, wire::ClusterStatus& status);

// Whether the sequencer is the leader or a voter that answers it.
bool working_voter(const raft::Raft& raft, Address sequencer);
// How many of the sequencers, but for one, are working voters.
size_t count_working_voters(const raft::Raft& raft, Address except = {});
// Those of these names that the status has no engine for.
std::vector<std::string> absent_engines(std::vector<std::string> names, const wire::ClusterStatus& status);
// Records don't age while any shard is down: its writers could keep none of them alive.
std::optional<ShardId> first_shard_down(const State& tip, const Progress& progress);

// A leader whose majority's disks hang stays in office, and commits nothing.
bool can_commit(const raft::Raft& raft);
// Why no shard can take appends, or nothing.
std::string obstacle_to_all(const raft::Raft& raft);
// The part of that which is a wait for witnesses.
std::string obstacle_of_witnesses(const raft::Raft& raft);

}  // namespace metalog
