#include "server/sequencer/placement/placement.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace metalog {

Placement::Placement(const std::vector<Member>& members, const std::vector<Pin>& pins) : pins_(pins) {
  std::map<Bytes, size_t> domains;
  for (const Member& member : members) {
    if (member.role != Role::kStorage || member.loops == 0) continue;
    size_t domain = order_.size();
    if (!member.domain.empty()) domain = domains.try_emplace(member.domain, domain).first->second;
    nodes_[member.address()] = {&member, std::vector<int>(member.loops), domain};
    order_.push_back(&member);
  }
}

void Placement::add(Address replica, int weight) {
  const auto found = nodes_.find(with_loop(replica, 0));
  if (found == nodes_.end() || loop_of(replica) >= found->second.on_loop.size()) return;
  found->second.on_loop[loop_of(replica)] += weight;
  found->second.total += weight;
  lightest_.reset();
}

bool Placement::admits(const Member& node, ShardId shard) const {
  const auto names = [&](const Pin& pin) { return std::ranges::count(pin.nodes, node.name) > 0; };
  const auto own = std::ranges::find(pins_, shard, &Pin::shard);
  return own == pins_.end() ? std::ranges::none_of(pins_, names) : names(*own);
}

std::vector<const Member*> Placement::nodes_for(ShardId shard) const {
  std::vector<const Member*> nodes = order_;
  std::erase_if(nodes, [&](const Member* node) { return !admits(*node, shard); });
  return nodes;
}

bool Placement::may_hold(Address replica, ShardId shard) const {
  return pins_.empty() || admits(*nodes_.at(with_loop(replica, 0)).member, shard);
}

size_t Placement::pinned_count(ShardId shard) const {
  const auto own = std::ranges::find(pins_, shard, &Pin::shard);
  return own == pins_.end() ? 0 : own->nodes.size();
}

bool Placement::share_a_domain(std::span<const Address> replicas) const {
  return std::ranges::any_of(replicas, [&](Address replica) { return neighbours(replica, replicas) > 0; });
}

size_t Placement::domain_limit(std::span<const Member* const> nodes, size_t count, size_t f) const {
  std::vector<Address> all;
  for (const Member* node : nodes) all.push_back(node->address());
  size_t limit = std::max<size_t>(f, 1);
  while (limit < count && count_within(all, limit) < count) ++limit;
  return limit;
}

size_t Placement::count_within(std::span<const Address> replicas, size_t limit) const {
  std::vector<size_t> in_domain(order_.size());
  size_t count = 0;
  for (const Address replica : replicas) {
    if (++in_domain[nodes_.at(with_loop(replica, 0)).domain] <= limit) ++count;
  }
  return count;
}

double Placement::load(Address node, int extra) const {
  const Node& found = nodes_.at(with_loop(node, 0));
  return static_cast<double>(found.total + extra) / static_cast<double>(found.on_loop.size());
}

size_t Placement::neighbours(Address node, std::span<const Address> replicas) const {
  const Node& own = nodes_.at(with_loop(node, 0));
  return std::ranges::count_if(replicas, [&](Address replica) {
    const Node& other = nodes_.at(with_loop(replica, 0));
    return &other != &own && other.domain == own.domain;
  });
}

// Ties go to the first node and the first loop. So like nodes fall into fixed groups, and so do their loops.
Address Placement::best_addition(std::span<const Address> replicas,
                                 std::span<const Member* const> nodes) const {
  std::optional<std::tuple<size_t, double>> best_cost;
  Address best{};
  for (const Member* node : nodes) {
    const Address address = node->address();
    if (std::ranges::any_of(replicas, [&](Address stored) { return with_loop(stored, 0) == address; }))
      continue;
    const std::tuple cost(neighbours(address, replicas), load(address, 1));
    if (best_cost && *best_cost <= cost) continue;
    best_cost = cost;
    const std::vector<int>& on_loop = nodes_.at(address).on_loop;
    best = with_loop(address, static_cast<uint8_t>(std::ranges::min_element(on_loop) - on_loop.begin()));
  }
  return best;
}

Address Placement::best_removal(std::span<const Address> replicas,
                                const std::function<bool(Address)>& is_full) const {
  return std::ranges::max(replicas, {}, [&](Address replica) {
    return std::tuple(neighbours(replica, replicas), is_full(replica), load(replica, 0));
  });
}

bool Placement::improves(std::span<const Address> replicas, Address old, Address newcomer, int weight) const {
  std::vector<Address> others(replicas.begin(), replicas.end());
  std::erase(others, old);
  return std::tuple(neighbours(newcomer, others), load(newcomer, weight)) <
         std::tuple(neighbours(old, others), load(old, 0));
}

std::vector<Address> Placement::worth_moving(std::span<const Address> replicas) const {
  if (!lightest_) {
    lightest_ = std::numeric_limits<double>::max();
    for (const auto& [address, node] : nodes_) lightest_ = std::min(*lightest_, load(address, 1));
  }
  const auto cost = [&](Address replica) {
    return std::pair(neighbours(replica, replicas), load(replica, 0));
  };
  std::vector<Address> found(replicas.begin(), replicas.end());
  std::erase_if(found, [&](Address replica) { return cost(replica) <= std::pair(size_t{0}, *lightest_); });
  std::ranges::stable_sort(found, std::greater(), cost);
  return found;
}

Status check_founding(const SequencerOptions& options) {
  if (options.shards == 0 || options.shards > kSlots) {
    return Failure{text("a cluster has 1 to ", kSlots, " shards, not ", options.shards)};
  }
  const Placement placement(options.members, options.policy.pins);
  for (ShardId shard = 0; shard < options.shards; ++shard) {
    const size_t nodes = placement.nodes_for(shard).size();
    if (nodes > options.f) continue;
    return Failure{text("with f = ", +options.f, ", shard ", shard, " needs at least ", options.f + 1,
                        " storage nodes, and has ", nodes)};
  }
  return {};
}

entry::Founding plan_founding(const SequencerOptions& options, uint64_t nonce, std::vector<int> weights) {
  entry::Founding founding{.nonce = nonce,
                           .tag_hash_version = options.tag_hash_version,
                           .f = options.f,
                           .members = options.members};
  Placement placement(options.members, options.policy.pins);
  std::map<Address, int> loop_primaries;
  std::map<Address, int> node_primaries;
  weights.resize(options.shards, 1);
  founding.replicas.resize(options.shards);
  std::vector<ShardId> heaviest_first(options.shards);
  std::iota(heaviest_first.begin(), heaviest_first.end(), 0);
  std::ranges::stable_sort(heaviest_first, std::greater(), [&](ShardId shard) { return weights[shard]; });
  for (const ShardId shard : heaviest_first) {
    const std::vector<const Member*> nodes = placement.nodes_for(shard);
    std::vector<Address>& replicas = founding.replicas[shard];
    while (replicas.size() < std::min(nodes.size(), full_replica_count(options.f))) {
      replicas.push_back(placement.best_addition(replicas, nodes));
      placement.add(replicas.back(), weights[shard]);
    }
    std::iter_swap(replicas.begin(), std::ranges::min_element(replicas, {}, [&](Address replica) {
                     return std::tuple(loop_primaries[replica], node_primaries[with_loop(replica, 0)]);
                   }));
    ++loop_primaries[replicas[0]];
    ++node_primaries[with_loop(replicas[0], 0)];
  }
  return founding;
}

}  // namespace metalog
