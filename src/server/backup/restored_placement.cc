#include "server/backup/restored_placement.h"

#include <set>

#include "server/sequencer/placement/placement.h"

namespace metalog::backup {
namespace {

auto storage_nodes_of(const std::vector<Member>& members) {
  std::set<std::tuple<std::string, std::string, uint8_t>> nodes;
  for (const Member& member : members) {
    if (member.role == Role::kStorage) nodes.emplace(member.name, member.domain, member.loops);
  }
  return nodes;
}

// In multiples of the mean, so that similar shards weigh the same and fall into the groups of a founding.
std::vector<int> weights_of(const Manifest& manifest) {
  const uint64_t mean_bytes = manifest.size_bytes() / manifest.shards.size() + 1;
  std::vector<int> weights;
  weights.reserve(manifest.shards.size());
  for (const ShardManifest& shard : manifest.shards)
    weights.push_back(std::max(1, static_cast<int>((shard.size_bytes() + mean_bytes / 2) / mean_bytes)));
  return weights;
}

}  // namespace

entry::Founding plan_placement(const Manifest& manifest, const SequencerOptions& options) {
  const State& cut = manifest.state;
  entry::Founding plan = plan_founding(options, 0, weights_of(manifest));
  if (storage_nodes_of(cut.members()) != storage_nodes_of(options.members) ||
      cut.policy().pins != options.policy.pins)
    return plan;
  for (ShardId shard = 0; shard < options.shards; ++shard) {
    std::vector<Address>& planned = plan.replicas[shard];
    const ShardState& old = cut.shard(shard);
    if (old.replicas.size() < planned.size()) continue;
    // The newcomers of an unfinished move come last.
    std::copy_n(old.replicas.begin(), planned.size(), planned.begin());
    if (const auto primary = std::ranges::find(planned, old.primary); primary != planned.end())
      std::iter_swap(planned.begin(), primary);
  }
  return plan;
}

}  // namespace metalog::backup
