// Which shards' replicas make a panel. See panel.h.
#pragma once

#include <functional>

#include "server/ordering/state.h"

namespace metalog::raft {

// The set of each shard, without repeats, in the order of the shards.
std::vector<WitnessSet> sets_of_shards(const State& state, const std::function<bool(Address)>& is_up);

// A few of them that share as little as possible, so that no shard takes them all down with it. Sorted.
std::vector<WitnessSet> choose_sets(const State& state, std::vector<WitnessSet> candidates);

// For a metalog whose storage nodes haven't been heard yet.
entry::SetWitnesses plan_panel(const State& state);

}  // namespace metalog::raft
