// Witnesses never stop a shard that has all it needs.
#include <numeric>

#include "sim/random_run/witness_faults.h"
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

// The parameters are f, and how many groups of 2f+1 nodes there are.
struct PausedShard : Story, testing::WithParamInterface<std::tuple<uint8_t, ShardId>> {
  static ClusterOptions shape() {
    const auto [f, groups] = GetParam();
    return {.f = f, .storage_nodes = groups * full_replica_count(f), .shards = groups};
  }
  PausedShard() : Story(shape()) {}
};
INSTANTIATE_TEST_SUITE_P(Shapes, PausedShard,
                         testing::Combine(testing::Values(1, 2, 3), testing::Values(2, 4)));

TEST_P(PausedShard, OfEachGroupInTurnHoldsUpNoOther) {
  std::vector<ShardId> shards(cluster.options().shards);
  std::iota(shards.begin(), shards.end(), 0);
  stop_shards_in_turn(cluster, shards, false);
}

struct HungLoops : Story {
  HungLoops() : Story({.loops = 3, .shards = 3}) {}
};

TEST_F(HungLoops, HoldUpNoShardOnTheOtherLoopsOfTheirNodes) { stop_shards_in_turn(cluster, {0, 1, 2}, true); }

struct TwoSets : Story {
  TwoSets() : Story({.storage_nodes = 6}) {}
};

TEST_F(TwoSets, OneThatIsBackDoesNotWaitForTheOther) {
  append(tag, "before");
  for (const ShardId id : {0, 1}) {
    cluster.run_for(2s);
    for (Host* host : replicas_of(id)) host->power_loss();
  }
  cluster.run_for(2s);
  for (Host* host : replicas_of(0)) host->boot();
  append(tag, "after");
}

struct FiveGroups : Story {
  FiveGroups() : Story({.storage_nodes = 15, .shards = 5}) {}

  void expect_the_last_to_outlast(const std::function<void(Host&)>& fault) {
    for (const ShardId id : {0, 1, 2, 3}) {
      for (Host* host : replicas_of(id)) fault(*host);
      for (int i = 0; i < 40; ++i, cluster.run_for(50ms))
        ASSERT_TRUE(engine(0).insist(append_of(other_tag, text(id, '/', i))).ok());
    }
  }
};

TEST_F(FiveGroups, TheLastOutlastsTheOthers) { expect_the_last_to_outlast(&Host::power_loss); }

TEST_F(FiveGroups, AndTheirDisks) {
  expect_the_last_to_outlast(
      [](Host& host) { host.disk().options = {.min_latency = 1h, .max_latency = 1h}; });
}

struct GroupsInDomains : Story {
  GroupsInDomains() : Story({.storage_nodes = 24, .domains = 12, .shards = 8}) {}
};

TEST_F(GroupsInDomains, WitnessFromDifferentOnes) {
  cluster.run_for(2s);
  std::set<std::string> domains;
  for (const WitnessSet& set : cluster.state().panel().sets) {
    for (const Address loop : set) domains.insert(cluster.state().member_at(loop)->domain);
  }
  EXPECT_EQ(domains.size(), 9U);
}

using WitnessesDisks = Story;

TEST_F(WitnessesDisks, ThatAreSlowKeepTheirLeader) { slow_down_storage(cluster, 2s, false); }

struct SlowDisksAndAShortRetention : Story {
  SlowDisksAndAShortRetention() : Story({.retention = {.age = 300ms}}) {}
};

TEST_F(SlowDisksAndAShortRetention, LeaveRoomForCutsAmongTheTicks) {
  append(tag, "old");
  slow_down_storage(cluster, 1500ms, false);
}

struct VerySlowDisks : Story {
  VerySlowDisks() : Story({.storage_nodes = 5, .shards = 5}) {}
};

TEST_F(VerySlowDisks, ChaseNoPrimaryRound) {
  slow_down_storage(cluster, 3s, false);
  EXPECT_LE(cluster.leader()->host().metric("shard_failovers_total"), cluster.options().shards);
}

TEST_F(WitnessesDisks, ThatAreSlowLetRestartedSequencersLead) { slow_down_storage(cluster, 1200ms, true); }

TEST_F(WitnessesDisks, ThatAreFullAndRefuseToAllocateTakeATrimAfterARestartOfAll) {
  append(tag, "old");
  restart_on_full_disks(cluster);
}

TEST_F(WitnessesDisks, ThatHangForGoodLetAChangeOfMembersThroughInTheEnd) {
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options = {.min_latency = 1h, .max_latency = 1h};
  const Member member = cluster.add_node(Role::kStorage).member;
  for (int i = 0; i < 70 && cluster.state().member_at(member.address()) == nullptr; ++i, cluster.run_for(1s))
    engine(0).call(wire::AddCommand{member}, 100ms);
  EXPECT_NE(cluster.state().member_at(member.address()), nullptr);
}

class WitnessesFiles : public Story {
 protected:
  WitnessesFiles() : first(append(tag, "first")) { cluster.run_for(2s); }

  void expect_the_first_node_to_witness() {
    cluster.power_cycle_all();
    cluster.storage(1).power_loss();
    EXPECT_GT(append(tag, "after the power cut"), first);
  }

  const SeqNum first;
};

TEST_F(WitnessesFiles, AreMadeAnewAfterABadSectorInTheirUnusedPart) {
  SimDisk& disk = cluster.storage(0).disk();
  const auto worn = disk.folder().find("witnessed-0");
  disk.options.unreadable = {.name = "witnessed-0", .begin = worn->size() - 512};
  expect_the_first_node_to_witness();
  EXPECT_NE(disk.folder().find("witnessed-0"), worn);
}

TEST_F(WitnessesFiles, AreMadeAnewAfterABadSectorInTheirRecord) {
  SimDisk& disk = cluster.storage(0).disk();
  const auto worn = disk.folder().find("witnessed-0");
  disk.options.unreadable = {.name = "witnessed-0", .end = 512};
  cluster.storage(0).restart();
  cluster.run_for(2s);
  ASSERT_NE(disk.folder().find("witnessed-0"), worn);
  disk.options.unreadable.reset();
  expect_the_first_node_to_witness();
}

TEST_F(WitnessesFiles, AreMadeAnewAfterAFailedWrite) {
  SimDisk& disk = cluster.storage(0).disk();
  const auto files = [&] {
    return std::pair(disk.folder().find("witnessed-0"), disk.folder().find("witnessed-1"));
  };
  const auto worn = files();
  disk.options.failing_syncs = 1;
  trim(first);
  cluster.run_for(1s);
  EXPECT_NE(files(), worn);
  expect_the_first_node_to_witness();
}

// It comes while they write a trim.
TEST_F(WitnessesFiles, CountThoughAPowerCutHasTornEveryWrite) {
  append_many(tag, 150);
  for (int round = 0; round < 10; ++round) {
    cluster.run_for(2s);
    for (Host* host : cluster.hosts(Role::kStorage))
      host->disk().options = {.min_latency = 20ms, .max_latency = 20ms};
    engine(0).start(Trim{first + round}, 100ms);
    cluster.run_for(10ms);
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options = {};
    cluster.power_cycle_all();
    cluster.storage(round % 3).power_loss();
    append(tag, text("after ", round));
    cluster.storage(round % 3).boot();
  }
}

}  // namespace
}  // namespace metalog::sim
