#include "server/sequencer/raft/panel_choice.h"

#include <algorithm>
#include <set>

namespace metalog::raft {
namespace {

// An election by all hears every set, so a panel has no more nodes than three sets that share none.
constexpr size_t kMostSetsApart = 3;
constexpr size_t kMostSets = 9;

Address node_of(Address loop) { return with_loop(loop, 0); }

// Empty for a node that is a failure domain of its own.
Bytes domain_of(const State& state, Address loop) {
  const Member* member = state.member_at(loop);
  return member == nullptr ? Bytes() : member->domain;
}

// While a replica moves, a shard has too many. A witness needs no copy, so even a newcomer is better than a
// replica that is down. Among equals, no domain gets more than the set can lose.
WitnessSet set_of(const State& state, const ShardState& shard, const std::function<bool(Address)>& is_up) {
  WitnessSet set;
  const auto cost = [&](Address loop) {
    const Bytes domain = domain_of(state, loop);
    const size_t beside = std::ranges::count(set, domain, std::bind_front(domain_of, std::cref(state)));
    const bool crowds = !domain.empty() && beside >= std::max<size_t>(state.f(), 1);
    return std::tuple(!is_up(loop), shard.is_newcomer(loop), crowds);
  };
  std::vector<Address> left = shard.replicas;
  if (left.size() <= full_replica_count(state.f())) set.swap(left);
  while (!left.empty() && set.size() < full_replica_count(state.f())) {
    const auto best = std::ranges::min_element(left, {}, cost);
    set.push_back(*best);
    left.erase(best);
  }
  std::ranges::sort(set);
  return set;
}

// How many of a set's witnesses have these in common with the sets that are chosen. The less the better.
struct Overlap {
  auto operator<=>(const Overlap&) const = default;

  size_t loops = 0;
  size_t nodes = 0;
  size_t domains = 0;
};

class Choice {
 public:
  explicit Choice(const State& state) : state_(state) {}

  Overlap overlap(const WitnessSet& set) const {
    Overlap overlap;
    for (const Address loop : set) {
      overlap.loops += loops_.count(loop);
      overlap.nodes += nodes_.count(node_of(loop));
      overlap.domains += domains_.count(domain_of(state_, loop));
    }
    return overlap;
  }

  // Each set costs its nodes some syncs, so further loops of the same nodes join only until two sets are
  // apart.
  bool admits(const WitnessSet& set) const {
    const size_t most_nodes = std::max(kMostSets, kMostSetsApart * full_replica_count(state_.f()));
    return nodes_.size() + set.size() - overlap(set).nodes <= most_nodes &&
           (sets_apart_ < 2 || !groups_.contains(group_of(set)));
  }

  void add(const WitnessSet& set) {
    sets_apart_ += overlap(set).loops == 0 ? 1 : 0;
    groups_.insert(group_of(set));
    for (const Address loop : set) {
      loops_.insert(loop);
      nodes_.insert(node_of(loop));
      if (const Bytes domain = domain_of(state_, loop); !domain.empty()) domains_.insert(domain);
    }
  }

 private:
  static std::set<Address> group_of(const WitnessSet& set) {
    std::set<Address> group;
    for (const Address loop : set) group.insert(node_of(loop));
    return group;
  }

  const State& state_;
  std::set<Address> loops_;
  std::set<Address> nodes_;
  std::set<Bytes> domains_;
  std::set<std::set<Address>> groups_;
  size_t sets_apart_ = 0;
};

}  // namespace

std::vector<WitnessSet> sets_of_shards(const State& state, const std::function<bool(Address)>& is_up) {
  std::vector<WitnessSet> sets;
  std::set<WitnessSet> seen;
  for (ShardId id = 0; id < state.shard_count(); ++id) {
    WitnessSet set = set_of(state, state.shard(id), is_up);
    if (seen.insert(set).second) sets.push_back(std::move(set));
  }
  return sets;
}

std::vector<WitnessSet> choose_sets(const State& state, std::vector<WitnessSet> candidates) {
  std::vector<WitnessSet> sets;
  Choice choice(state);
  while (!candidates.empty() && sets.size() < kMostSets) {
    const auto best = std::ranges::min_element(candidates, {}, std::bind_front(&Choice::overlap, &choice));
    choice.add(sets.emplace_back(std::move(*best)));
    candidates.erase(best);
    std::erase_if(candidates, [&](const WitnessSet& set) { return !choice.admits(set); });
  }
  std::ranges::sort(sets);
  return sets;
}

entry::SetWitnesses plan_panel(const State& state) {
  return {choose_sets(state, sets_of_shards(state, [](Address /*loop*/) { return true; }))};
}

}  // namespace metalog::raft
