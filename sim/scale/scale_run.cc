#include "sim/scale/scale_run.h"

#include <cmath>
#include <set>

#include "server/ordering/tree.h"

namespace metalog::sim {
namespace {

ClusterOptions shape_of(const ScaleOptions& options) {
  return {.seed = options.seed,
          .sequencers = 5,
          .storage_nodes =
              static_cast<size_t>(std::lround(static_cast<double>(options.racks) * options.storage_for_rack)),
          .shards = static_cast<ShardId>(options.racks * options.shards_for_rack),
          .engines = options.racks * options.engines_in_rack,
          .relays = options.relays ? options.racks : 0,
          .racks = options.relays,
          .snapshot_every_entries = 50'000,
          .metalog_file_bytes = 8 * kMiB,
          .log = {.segment_bytes = 4 * kMiB, .recent_bytes = 16 * kMiB},
          .index = {.table_postings = 1 << 16, .cache_bytes = 4 * kMiB},
          .network_repeats = false,
          .tuning = options.tuning};
}

uint64_t count_epochs(const State& state) {
  uint64_t sum = 0;
  for (ShardId shard = 0; shard < state.shard_count(); ++shard) sum += state.shard(shard).epoch.value;
  return sum;
}

uint64_t count_refetches(SimCluster& cluster) {
  double sum = 0;
  for (const Host* engine : cluster.hosts(Role::kEngine)) sum += engine->metric("engine_refetches_total");
  return std::llround(sum);
}

}  // namespace

ScaleRun::ScaleRun(const ScaleOptions& options) : options_(options), cluster_(shape_of(options)) {
  const std::vector<Host*> relays = cluster_.hosts(Role::kRelay);
  const std::vector<Host*> engines = cluster_.hosts(Role::kEngine);
  for (size_t i = 0; i < engines.size() && options.relays; ++i)
    engines[i]->options.beside = relays[i % relays.size()];
  cluster_.network().options.min_delay = options.round_trip / 4;
  cluster_.network().options.max_delay = options.round_trip * 3 / 4;
  cluster_.settle();
  for (const Node& node : cluster_.nodes()) equip(node);
  for (const Node& node : cluster_.nodes()) {
    if (options.stalls_per_second > 0 && node.host().options.beside == nullptr)
      stall_now_and_then(node.host());
  }
  functions_.emplace(cluster_, options.several_tags, options.shared_tags);
}

void ScaleRun::equip(const Node& node) {
  HostOptions& host = node.host().options;
  host.link = options_.link;
  if (node.role() != Role::kStorage && node.role() != Role::kRelay) return;
  const double slowness =
      options_.unevenness > 1 ? std::lerp(1, options_.unevenness, cluster_.world().random().fraction()) : 1;
  for (uint64_t* budget : {&host.link.bytes_per_second, &host.link.packets_per_second})
    *budget = std::llround(static_cast<double>(*budget) / slowness);
  host.packet_cost = std::chrono::round<Duration>(options_.frame_cost * slowness);
  const auto cost = std::chrono::round<Duration>(options_.request_cost * slowness);
  for (uint8_t kind = 0; kind < kBundleTypes; ++kind)
    host.cost_by_type[kFirstBundleType + kind] = node.role() == Role::kRelay ? cost / 4 : cost;
}

void ScaleRun::stall_now_and_then(const Host& machine) {
  World& world = cluster_.world();
  const auto longest_calm = std::chrono::round<Duration>(2.0s / options_.stalls_per_second);
  world.scheduler().after(world.random().between(0s, longest_calm), [this, &world, &machine] {
    world.network().stall(machine, world.random().between(2ms, 20ms));
    stall_now_and_then(machine);
  });
}

std::vector<Node*> ScaleRun::a_third() {
  std::set<Address> taken;
  const auto is_taken = [&](Address replica) { return taken.contains(replica); };
  std::vector<Node*> nodes;
  for (ShardId id = 0; id < cluster_.state().shard_count(); ++id) {
    const std::vector<Address>& replicas = cluster_.state().shard(id).replicas;
    if (std::ranges::any_of(replicas, is_taken)) continue;
    taken.insert(replicas.front());
    nodes.push_back(&cluster_.node_at(replicas.front()));
  }
  for (size_t i = 0; i < cluster_.options().relays; i += 3) nodes.push_back(&cluster_.relay(i));
  return nodes;
}

std::vector<Node*> ScaleRun::hubs() {
  const Tree tree(cluster_.state().members(), options_.tuning.fan_out);
  std::vector<Node*> relays = cluster_.nodes(Role::kRelay);
  std::erase_if(relays, [&](const Node* relay) { return !tree.hubs_of(relay->member.address()).empty(); });
  return relays;
}

Window ScaleRun::run_for(Duration duration) {
  const Term term = cluster_.state().term();
  const uint64_t epochs = count_epochs(cluster_.state());
  const uint64_t refetches = count_refetches(cluster_);
  cluster_.network().take_usage();
  functions_->run_for(duration, options_.steps_per_second_in_rack * static_cast<double>(options_.racks),
                      options_.most_functions_in_rack * options_.racks);
  Window window{.length = duration,
                .steps = functions_->take(),
                .refetches = count_refetches(cluster_) - refetches,
                .new_terms = cluster_.state().term() - term,
                .new_epochs = count_epochs(cluster_.state()) - epochs};
  window.longest_wait = std::max(functions_->longest_wait(), Duration(window.steps.whole.max_ns));
  const std::vector<Host*> engines = cluster_.hosts(Role::kEngine);
  for (const Host* engine : engines)
    window.suspects += engine->metric("engine_slow_replicas") / static_cast<double>(engines.size());
  const std::vector<Usage> usage = cluster_.network().take_usage();
  for (const Host* host : cluster_.world().hosts()) {
    const Usage& own = usage[host->index()];
    Usage& most = window.busiest[static_cast<size_t>(role_of(host->address()))];
    most = {std::max(most.packets, own.packets), std::max(most.bytes, own.bytes),
            std::max(most.peers, own.peers)};
  }
  return window;
}

}  // namespace metalog::sim
