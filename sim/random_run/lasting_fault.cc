#include "sim/random_run/lasting_fault.h"

#include "sim/random_run/draw.h"

namespace metalog::sim {

size_t count_spare_replicas(const State& state) {
  size_t spare = state.f();
  for (ShardId shard = 0; shard < state.shard_count(); ++shard)
    spare = std::min(spare, state.shard(shard).replicas.size() - state.f() - 1);
  return spare;
}

LastingFault::LastingFault(SimCluster& cluster, Random& random) : cluster_(cluster) {
  constexpr std::array kNames{"crash",     "power loss", "pause",     "deafness", "muteness",
                              "isolation", "slowness",   "hung disk", "full disk"};
  const size_t kind = random.below(kNames.size());
  for (const Node* node : choose_victims(random)) {
    cluster.world().trace("FAULT", "lasting ", kNames[kind], " of ", node->member.name);
    node->each([&](Host* loop) { strike(*loop, static_cast<Kind>(kind)); });
  }
}

LastingFault::~LastingFault() {
  cluster_.world().trace("FAULT", "the lasting fault ends");
  for (const auto& undo : undos_) undo();
}

std::vector<Node*> LastingFault::choose_victims(Random& random) {
  const Role role =
      one_of(random, {Role::kStorage, Role::kStorage, Role::kSequencer, Role::kSequencer, Role::kRelay});
  std::vector<Node*> nodes;
  for (const Member& member : cluster_.state().members()) {
    if (member.role == role) nodes.push_back(&cluster_.node_at(member.address()));
  }
  for (size_t i = 0; i < nodes.size(); ++i) std::swap(nodes[i], nodes[random.below(i + 1)]);
  if (const auto leader = std::ranges::find(nodes, cluster_.leader());
      leader != nodes.end() && random.chance(0.7)) {
    std::iter_swap(nodes.begin(), leader);
  }
  if (role == Role::kStorage) nodes.resize(count_spare_replicas(cluster_.state()));
  if (role == Role::kSequencer) nodes.resize((nodes.size() - 1) / 2);
  if (role == Role::kRelay && !nodes.empty()) nodes.pop_back();
  return nodes;
}

void LastingFault::strike(Host& host, Kind kind) {
  const auto drop = [&](Match match) {
    undos_.emplace_back(
        [this, filter = cluster_.drop(std::move(match))] { cluster_.network().remove_filter(filter); });
  };
  undos_.emplace_back([&host, options = host.options, disk = host.disk().options] {
    host.options = options;
    host.disk().options = disk;
    host.disk().finish_work();
    host.resume();
    host.boot();
  });
  DiskOptions& disk = host.disk().options;
  if (kind == Kind::kCrash) host.crash();
  if (kind == Kind::kPowerLoss) host.power_loss();
  if (kind == Kind::kPause) host.pause();
  if (kind == Kind::kDeaf || kind == Kind::kIsolated) drop({.to = {&host}});
  if (kind == Kind::kMute || kind == Kind::kIsolated) drop({.from = {&host}});
  if (kind == Kind::kSlow) host.options.max_turn_delay = 400ms;
  if (kind == Kind::kHungDisk) disk.min_latency = disk.max_latency = 1h;
  if (kind == Kind::kFullDisk) disk.capacity_bytes = host.disk().folder().used_bytes();
}

}  // namespace metalog::sim
