// Backups under the simulator's random workload and faults. METALOG_SEEDS=FIRST,COUNT runs other seeds.
#include "backup/rig.h"
#include "sim/random_run/faults.h"
#include "sim/random_run/workload.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

ClusterOptions draw_shape(Random& random, ClusterOptions shape) {
  shape.sequencers = one_of<size_t>(random, {3, 3, 5});
  shape.storage_nodes = 3 + random.below(3);
  shape.loops = random.chance(0.2) ? 2 : 1;
  shape.relays = random.chance(0.2) ? 2 : 0;
  shape.index.table_postings = any_scale(random, 8, 1000);
  return shape;
}

void work(Rig& rig, Workload& workload, Faults& faults, Random& random) {
  const Duration period = any_scale(random, 5ms, 300ms);
  workload.start(any_scale(random, 4, 40), period);
  if (random.chance(0.5))
    rig.cluster.world().scheduler().after(random.between(0s, period), [&] { faults.inject(); });
  rig.cluster.run_for(period);
}

// Whichever nodes a second restore leaves out, none of its own serves the first one's history.
void restore_twice(Rig& rig, ClusterOptions shape, Random& random) {
  shape.retention = {};
  SimCluster target(rig.with_same_id(shape));
  ASSERT_TRUE(rig.restore(target));
  ASSERT_TRUE(target.engine(0).insist(append_of("mistake", "once")).ok());
  ASSERT_TRUE(target.settle()) << target.unsettled();
  std::vector<const Node*> left_out{&target.sequencer(0)};
  for (const Node& node : target.nodes()) {
    if (node.role() <= Role::kStorage && &node != &target.storage(0) && random.chance(0.7))
      left_out.push_back(&node);
  }
  ASSERT_TRUE(rig.restore(target, left_out));
  target.run_for(1s);
  ASSERT_TRUE(target.leader() == nullptr || target.storage(0).host().halt_reason());
}

void run_seed(uint64_t seed) {
  Random random(seed);
  ClusterOptions first{.seed = seed, .shards = one_of<ShardId>(random, {1, 2, 3, 5}), .rebuild_after = 1s};
  first.id_grace_records = random.chance(0.5) ? 0 : 1000;
  if (random.chance(0.2)) first.retention = {.age = 500ms, .forget_age = one_of<Duration>(random, {0s, 1s})};
  Rig rig(draw_shape(random, first));
  Workload workload(rig.cluster, random.next());
  Faults faults(rig.cluster, random.next(), false);
  rig.options.bytes_per_second = one_of<uint64_t>(random, {64 * kKiB, 32 * kMiB});
  rig.options.speeds_up = true;
  rig.options.chunk_bytes = any_scale(random, 64, 8 * kKiB);

  for (size_t backups = 0; backups < 3 && !testing::Test::HasFailure(); ++backups) {
    for (size_t left = random.below(8); left > 0; --left) work(rig, workload, faults, random);
    const SeqNum tail_before = rig.cluster.state().tail();
    rig.start_backup();
    for (size_t rounds = 0; !rig.outcome && rounds < 30; ++rounds) {
      if (random.chance(0.2)) rig.machine->end_after_disk_changes(random.below(60), Ending::kPowerLoss);
      work(rig, workload, faults, random);
      // Whenever it is interrupted, the folder has a whole backup or none.
      if (rig.machine->up() && (!rig.outcome || *rig.outcome)) continue;
      if (rig.manifest()) rig.expect_exact_restore();
      rig.start_backup();
    }
    if (!rig.outcome) faults.heal();
    rig.folder().set_fuse(std::nullopt);
    if (!rig.machine->up()) rig.start_backup();
    const Result<BackupSummary> summary = rig.await_backup();
    ASSERT_TRUE(summary) << summary.failure().message;
    rig.machine->power_loss();
    ASSERT_EQ(rig.manifest()->state.tail(), summary->tail);
    EXPECT_GE(summary->tail, tail_before);
    rig.expect_exact_restore(draw_shape(random, first));
  }
  if (!testing::Test::HasFailure()) restore_twice(rig, draw_shape(random, first), random);
  workload.stop();
  faults.heal();
  EXPECT_EQ(rig.cluster.verdict(), "");
}

TEST(RandomBackups, RestoreToExactlyTheLogUpToTheirCuts) {
  const Seeds seeds = chosen_seeds({1, 40});
  for (uint64_t seed = seeds.first; seed < seeds.end() && !HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    run_seed(seed);
  }
}

// The folders of one role are lost or old, and one of the other's is lost. Nodes lose power as they start.
void restore_in_place(uint64_t seed) {
  Random random(seed);
  Rig rig(draw_shape(random, {.seed = seed, .shards = one_of<ShardId>(random, {1, 3}), .rebuild_after = 1s}));
  SimCluster& cluster = rig.cluster;
  Client& client = cluster.engine(0);
  rig.append("person", 3);
  rig.back_up();
  const std::vector<Node*> old = cluster.nodes(one_of<Role>(random, {Role::kSequencer, Role::kStorage}));
  std::vector<Folder> copies;
  copies.reserve(old.size());
  for (const Node* node : old) copies.push_back(node->disk().backup());

  for (Host* host : cluster.hosts(Role::kSequencer)) host->jump_wall_clock(1h);
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  for (Host* host : cluster.hosts(Role::kSequencer)) host->jump_wall_clock(-1h);
  rig.append("filler", 1 + random.below(20));
  client.erase_and_wait({"person", client.tail()});
  const uint64_t lost_fence = cluster.state().last_fence();

  for (const Node& node : cluster.nodes()) node.power_loss();
  for (size_t i = 0; i < old.size(); ++i)
    random.chance(0.5) ? old[i]->wipe() : old[i]->disk().restore(copies[i]);
  const std::vector<Node*> others =
      cluster.nodes(old[0]->role() == Role::kStorage ? Role::kSequencer : Role::kStorage);
  others[random.below(others.size())]->wipe();
  ASSERT_TRUE(rig.restore(cluster));
  const Pending read = client.start(Read{.tag = "person"}, 60s);
  for (size_t left = random.below(10); left > 0; --left) {
    cluster.run_for(any_scale(random, 1ms, 100ms));
    const Node& node = cluster.nodes()[random.below(cluster.nodes().size())];
    if (node.role() == Role::kEngine) continue;
    node.power_loss();
    cluster.run_for(any_scale(random, 1ms, 50ms));
    node.boot();
  }
  EXPECT_EQ(client.await(read).error, wire::ErrorCode::kTrimmed);
  EXPECT_GE(cluster.state().last_fence(), lost_fence);
  EXPECT_TRUE(cluster.settle()) << cluster.unsettled();
}

TEST(RandomBackups, RestoreWithTheLaterErasuresAndFences) {
  const Seeds seeds = chosen_seeds({1, 100});
  for (uint64_t seed = seeds.first; seed < seeds.end() && !HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    restore_in_place(seed);
  }
}

}  // namespace
}  // namespace metalog::sim
