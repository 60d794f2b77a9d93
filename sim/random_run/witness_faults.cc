#include "sim/random_run/witness_faults.h"

#include "common/wire/panel.h"
#include "server/sequencer/raft/consent.h"
#include "sim/random_run/draw.h"

namespace metalog::sim {
namespace {

// For the leader to notice a silent set, and to replace it.
constexpr Duration kTimeToReplace = 1500ms;

bool is_sound(SimCluster& cluster) { return cluster.evidence().problems().empty(); }

Append next_append(SimCluster& cluster, ShardId shard) {
  Append append =
      append_of(cluster.tag_on(shard, "witnessed"), text(cluster.world().now().time_since_epoch().count()));
  append.since = cluster.state().trims().before;
  return append;
}

void append_to(SimCluster& cluster, ShardId shard) {
  if (is_sound(cluster)) cluster.engine(0).insist(next_append(cluster, shard), wire::ErrorCode::kTrimmed);
}

// Returns the loops that have stopped.
std::set<Address> stop_shard(SimCluster& cluster, ShardId shard, bool by_hung_disks) {
  cluster.world().trace("FAULT", "shard ", shard, by_hung_disks ? "'s disks hang" : " pauses");
  std::set<Address> stopped;
  for (const Address replica : cluster.state().shard(shard).replicas) {
    cluster.node_at(replica).each([&](Host* loop) {
      if (by_hung_disks && loop->address() != replica) return;
      stopped.insert(loop->address());
      if (!by_hung_disks) return loop->pause();
      loop->disk().options.min_latency = loop->disk().options.max_latency = 1h;
    });
  }
  return stopped;
}

// Puts storage's disks back as they were.
class DiskKeeper {
 public:
  explicit DiskKeeper(SimCluster& cluster) {
    for (Host* host : cluster.hosts(Role::kStorage)) options_.emplace_back(host, host->disk().options);
  }
  DiskKeeper(const DiskKeeper&) = delete;
  ~DiskKeeper() {
    for (const auto& [host, options] : options_) {
      host->disk().options = options;
      host->disk().finish_work();
    }
  }

 private:
  std::vector<std::pair<Host*, DiskOptions>> options_;
};

}  // namespace

void shape_for_witnesses(ClusterOptions& options) {
  Random random(hash64(encoded(options.seed + 1)));
  options.f = 1 + random.below(3);
  options.loops = one_of<uint8_t>(random, {1, 1, 2, 3});
  const size_t groups = 1 + random.below(options.loops > 1 ? 2 : 5 - options.f);
  options.storage_nodes = groups * full_replica_count(options.f) + one_of<size_t>(random, {0, 0, 1, 2});
  options.shards =
      std::max<size_t>(options.shards, std::max<size_t>(groups, options.loops) + random.below(2));
}

void stop_shards_in_turn(SimCluster& cluster, const std::vector<ShardId>& shards, bool by_hung_disks) {
  for (const ShardId dead : shards) {
    for (ShardId id = 0; id < cluster.options().shards; ++id) append_to(cluster, id);
    cluster.run_for(kTimeToReplace);
    if (!is_sound(cluster) || !cluster.settle()) return;
    const DiskKeeper disks(cluster);
    const std::set<Address> stopped = stop_shard(cluster, dead, by_hung_disks);
    for (ShardId id = 0; id < cluster.options().shards; ++id) {
      const ShardState& shard = cluster.state().shard(id);
      const size_t left = std::ranges::count_if(
          shard.replicas, [&](Address loop) { return !stopped.contains(loop) && !shard.is_newcomer(loop); });
      if (left > cluster.state().f()) append_to(cluster, id);
    }
    for (const Address loop : stopped) cluster.host_at(loop).resume();
  }
}

void slow_down_storage(SimCluster& cluster, Duration latency, bool restarts_sequencers) {
  if (!cluster.settle()) return;
  cluster.world().trace("FAULT", "storage's disks are slow");
  const DiskKeeper disks(cluster);
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.min_latency = host->disk().options.max_latency = latency;
  const Term term = cluster.state().term();
  const Time deadline = cluster.world().now() + 60s;
  std::vector<std::pair<Append, Pending>> calls;
  for (size_t i = 0; i < 8; ++i, cluster.run_for(latency / 3)) {
    const Append append = next_append(cluster, i % cluster.options().shards);
    calls.emplace_back(append, cluster.engine(0).start(append, 60s));
  }
  if (cluster.state().term() != term) cluster.evidence().problem("slow disks on storage have moved the lead");
  if (restarts_sequencers) {
    for (const Node* node : cluster.nodes(Role::kSequencer)) node->restart();
  }
  // The refused ones are repeated side by side, since they share the deadline.
  while (!calls.empty()) {
    for (const auto& [append, call] : std::exchange(calls, {})) {
      const Answer answer = cluster.engine(0).await(call);
      const Duration left = deadline - cluster.world().now();
      // An engine that is short of memory puts off what waits for a silent shard, and its client repeats
      // that.
      const bool was_put_off = answer.text.starts_with("timed out waiting for shard") && left > 1s;
      if (was_put_off || (answer.error == wire::ErrorCode::kOverloaded && left > 0s)) {
        cluster.run_for(100ms);
        calls.emplace_back(append, cluster.engine(0).start(append, was_put_off ? left - 100ms : 60s));
      } else if (!answer.ok() && answer.error != wire::ErrorCode::kTrimmed) {
        cluster.evidence().problem("slow disks on storage stop an append: ", answer);
      }
    }
  }
}

void restart_on_full_disks(SimCluster& cluster) {
  cluster.run_for(kTimeToReplace);
  if (!cluster.settle()) return;
  cluster.world().trace("FAULT", "all restart on full disks");
  const DiskKeeper disks(cluster);
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 0;
  cluster.power_cycle_all();
  cluster.engine(0).insist(Trim{cluster.state().tail() + 1});
}

void lose_a_trim(SimCluster& cluster, const std::vector<Host*>& late) {
  append_to(cluster, 0);
  if (!is_sound(cluster) || !cluster.settle()) return;
  cluster.world().trace("FAULT", "witnesses are late for a trim");
  const size_t stall = cluster.drop({.types = {wire::Keep::kType}, .to = late});
  cluster.run_for(kTimeToReplace);
  std::map<Host*, Folder> disks;
  for (Host* host : cluster.hosts(Role::kSequencer)) disks[host] = host->disk().backup();
  const Trim trim{cluster.state().tail() + 1};
  if (cluster.engine(0).call(trim, 50ms).ok()) {
    cluster.world().trace("FAULT", "the sequencers lose the trim");
    for (const Node& node : cluster.nodes()) node.power_loss();
    for (const auto& [host, folder] : disks) host->disk().restore(folder);
    for (const Node& node : cluster.nodes()) node.boot();
    cluster.network().remove_filter(stall);
    const Answer page = cluster.engine(0).insist(Read{.after = std::max(trim.before, SeqNum(2)) - 2});
    if (trim.before > SeqNum(1) && page.error != wire::ErrorCode::kTrimmed)
      cluster.evidence().problem("a confirmed trim is lost: ", trim, ", and then ", page);
    return;
  }
  cluster.network().remove_filter(stall);
  cluster.engine(0).insist(trim);
}

void strain_witnesses(SimCluster& cluster, Random& random) {
  if (!is_sound(cluster) || !cluster.settle() || cluster.state().panel().sets.empty()) return;
  const ShardId shards = cluster.options().shards;
  if (shards > 1 && random.chance(0.2)) {
    const std::vector<ShardId> stopping{0, static_cast<ShardId>(1 + random.below(shards - 1))};
    stop_shards_in_turn(cluster, stopping, random.chance(0.5));
  }
  if (is_sound(cluster) && random.chance(0.03)) {
    // A replica whose disk hangs for `rebuild_after` is rightly rebuilt, which takes many more syncs.
    const Duration latency =
        random.between(1100ms, cluster.options().rebuild_after > 3s ? 3s : kDiskHangsAfter - 100ms);
    slow_down_storage(cluster, latency, random.chance(0.5));
  }
  if (is_sound(cluster) && random.chance(0.03)) restart_on_full_disks(cluster);
  if (cluster.options().sequencers > raft::kMostThatNeedConsent && random.chance(0.05)) {
    std::vector<Host*> late = cluster.hosts(Role::kStorage);
    if (random.chance(0.5)) late.resize(1 + random.below(late.size()));
    lose_a_trim(cluster, late);
  }
}

}  // namespace metalog::sim
