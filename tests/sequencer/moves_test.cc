// Where replicas end up after changes of members, domains and pins.
#include <gmock/gmock.h>

#include "sequencer/rig.h"

namespace metalog::test {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

std::vector<std::string> nodes_of(const Rig& rig, ShardId shard) {
  std::vector<std::string> names;
  for (const Address replica : rig.state().shard(shard).replicas)
    names.push_back(rig.state().member_at(replica)->name);
  return names;
}

void pin(Rig& rig, const std::vector<Pin>& pins) {
  for (Host* sequencer : rig.sequencers) {
    rig.policy(*sequencer).pins = pins;
    restart(*sequencer);
    rig.world.run_for(500ms);
  }
  rig.world.run_for(5s);
}

void fill_up(Rig& rig, const Host& store) {
  rig.load();
  rig.knobs(store).disk_full = true;
  rig.knobs(store).catches_up = false;
  rig.world.run_for(1s);
}

TEST(Removal, OfADeadNodeWithoutReplicasLeavesEnoughNodesForADrain) {
  Rig rig({.stores = 4, .shards = 4, .rebuild_after = 1s});
  rig.stores[3]->crash();
  rig.world.run_for(5s);
  EXPECT_FALSE(rig.command(wire::RemoveCommand{"store0"}).error);
  EXPECT_THAT(rig.command(wire::RemoveCommand{"store3"}).result, HasSubstr("too few nodes"));
  rig.world.run_for(3s);
  for (ShardId shard = 0; shard < 4; ++shard) EXPECT_EQ(nodes_of(rig, shard).size(), 3);
}

TEST(Removal, UndoesTheAddOfANodeThatNeverStarted) {
  Rig rig({.stores = 2});
  rig.command(wire::AddCommand{{"typo", Role::kStorage, "nowhere:1"}});
  EXPECT_TRUE(rig.complete(wire::RemoveCommand{"typo"}));
  EXPECT_FALSE(rig.complete(wire::RemoveCommand{"store0"}));
}

TEST(Domains, ThatAreGivenLaterSpreadEveryShard) {
  Rig rig({.stores = 6, .shards = 4});
  for (size_t i = 0; i < 6; ++i) {
    Member member = *rig.state().member_at(rig.stores[i]->address());
    member.domain = text("rack", i / 2);
    ASSERT_TRUE(rig.complete(wire::AddCommand{member}));
  }
  for (ShardId shard = 0; shard < 4; ++shard) {
    std::vector<std::string> racks;
    for (const Address replica : rig.state().shard(shard).replicas)
      racks.push_back(rig.state().member_at(replica)->domain);
    EXPECT_THAT(racks, UnorderedElementsAre("rack0", "rack1", "rack2"));
  }
}

TEST(Domains, ANewOneGetsAReplicaOfEveryShard) {
  Rig rig({.stores = 4, .shards = 8});
  rig.start(Role::kStorage, "store4");
  for (size_t i = 0; i < 5; ++i) {
    const std::string name = rig.stores[i]->name();
    ASSERT_TRUE(rig.complete(wire::AddCommand{{name, Role::kStorage, name + ":1", text("rack", i / 2)}}));
  }
  for (ShardId shard = 0; shard < 8; ++shard) EXPECT_THAT(nodes_of(rig, shard), testing::Contains("store4"));
}

Member in_domain(Member member, size_t number) {
  member.domain = text("rack", number);
  return member;
}

TEST(Growth, MovesAQuarterOfTheShardsAtOnceAndKeepsNodesInGroups) {
  Rig rig({.shards = 24});
  rig.load();
  std::vector<Member> fresh;
  while (fresh.size() < 6) {
    fresh.push_back(rig.start(Role::kStorage, text("fresh", fresh.size())));
    rig.knobs(*rig.stores.back()).catches_up = false;
  }
  rig.world.run_for(1s);
  for (const Member& member : fresh) rig.command(wire::AddCommand{member});
  rig.world.run_for(3s);
  EXPECT_EQ(std::ranges::count(rig.status().shards, 6, [](const auto& one) { return one.replicas.size(); }),
            6);

  for (const Host* store : rig.stores) rig.knobs(*store).catches_up = true;
  ASSERT_TRUE(rig.complete(wire::AddCommand{fresh[0]}));
  std::map<std::set<Address>, int> shards_of_group;
  for (ShardId shard = 0; shard < 24; ++shard) {
    const std::vector<Address>& replicas = rig.state().shard(shard).replicas;
    ++shards_of_group[{replicas.begin(), replicas.end()}];
  }
  EXPECT_THAT(shards_of_group, testing::Each(testing::Pair(testing::_, 8)));
}

TEST(ADrain, MovesAQuarterOfTheShardsAtOnceUnlessTheyLackAReplica) {
  Rig rig({.stores = 4, .shards = 16});
  rig.load();
  rig.world.run_for(1s);
  for (const Host* store : rig.stores) rig.knobs(*store).catches_up = false;
  const auto moving = [&] {
    rig.world.run_for(2s);
    return std::ranges::count(rig.status().shards, 4, [](const auto& one) { return one.replicas.size(); });
  };
  rig.command(wire::DrainCommand{"store0"});
  EXPECT_EQ(moving(), 4);
  rig.stores[0]->crash();
  EXPECT_EQ(moving(), 12);
}

TEST(Growth, EvensOutADomainThoughAnotherHasLighterNodes) {
  Rig rig({.shards = 16});
  for (size_t i = 0; i < 3; ++i)
    ASSERT_TRUE(
        rig.complete(wire::AddCommand{in_domain(*rig.state().member_at(rig.stores[i]->address()), i)}));
  for (size_t i = 0; i < 4; ++i)
    ASSERT_TRUE(
        rig.complete(wire::AddCommand{in_domain(rig.start(Role::kStorage, text("fresh", i)), i / 3)}));
  EXPECT_EQ(rig.status_of("fresh2").replicas, 4);
  EXPECT_EQ(rig.status_of("fresh3").replicas, 8);
}

class AHotShard : public testing::Test {
 protected:
  // Shard 0 gets 2,500 entries a second, which is as much as five others count for.
  void heat_for(Duration duration) {
    rig.load(100ms);
    for (const Host* store : rig.stores) rig.knobs(*store).more_records[0] = 249;
    rig.world.run_for(duration);
  }
  wire::NodeStatus its_primary() { return rig.status_of(rig.primary(0).name()); }

  Rig rig{{.stores = 6, .shards = 12}};
};

TEST_F(AHotShard, GetsItsPrimaryToItselfUnlessItIsOnlyABurst) {
  rig.world.run_for(3s);
  const uint64_t epochs = rig.epochs();
  heat_for(3s);
  EXPECT_EQ(rig.epochs(), epochs);
  heat_for(6s);
  EXPECT_EQ(its_primary().primaries, 1);
  EXPECT_EQ(its_primary().replicas, 6);
}

TEST_F(AHotShard, SharesItsNodesWithFewerShardsWhichANewLeaderLeavesSo) {
  heat_for(40s);
  EXPECT_EQ(its_primary().replicas, 4);
  const uint64_t epochs = rig.epochs();
  restart(rig.leader());
  heat_for(40s);
  EXPECT_EQ(rig.epochs(), epochs);
}

TEST(ARestartedNode, WarmsUpUntilItHasItsPrimariesBackIfTheClusterIsBusy) {
  Rig rig;
  const auto warms_up_after_restart = [&] {
    restart(*rig.stores[0]);
    rig.world.run_for(1s);
    return rig.status_of("store0").learner;
  };
  rig.load();
  EXPECT_FALSE(warms_up_after_restart());
  for (const Host* store : rig.stores) rig.knobs(*store).more_records = {{0, 20}, {1, 20}, {2, 20}};
  EXPECT_TRUE(warms_up_after_restart());
  rig.world.run_for(5s);
  EXPECT_FALSE(rig.status_of("store0").learner);
  EXPECT_EQ(rig.status_of("store0").primaries, 1);
}

TEST(Pins, ThatChangeMoveTheReplicas) {
  Rig rig({.stores = 6, .shards = 2});
  const std::vector<std::string> first = nodes_of(rig, 0);
  std::vector<std::string> second = nodes_of(rig, 1);
  std::ranges::sort(second);
  pin(rig, {{0, second}});
  EXPECT_THAT(nodes_of(rig, 0), testing::UnorderedElementsAreArray(second));
  EXPECT_THAT(nodes_of(rig, 1), testing::UnorderedElementsAreArray(first));
}

TEST(Pins, ToNodesThatAreStillToComeDropNoReplica) {
  Rig rig;
  pin(rig, {{0, {"hot0", "hot1", "hot2"}}});
  for (const char* name : {"hot0", "hot1", "hot2"}) {
    EXPECT_EQ(nodes_of(rig, 0).size(), 3);
    ASSERT_TRUE(rig.complete(wire::AddCommand{rig.start(Role::kStorage, name)}));
  }
  EXPECT_THAT(nodes_of(rig, 0), UnorderedElementsAre("hot0", "hot1", "hot2"));
}

TEST(AFullNode, HoldsUpNoAddAndItsReplicasAreRebuilt) {
  Rig rig({.rebuild_after = 5s});
  fill_up(rig, *rig.stores[0]);
  ASSERT_TRUE(rig.complete(wire::AddCommand{rig.start(Role::kStorage, "fresh")}, 2s));
  rig.world.run_for(8s);
  for (ShardId shard = 0; shard < 3; ++shard)
    EXPECT_THAT(nodes_of(rig, shard), UnorderedElementsAre("store1", "store2", "fresh"));
}

bool replace(Rig& rig, const std::string& old_name) {
  const Member fresh = rig.start(Role::kStorage, "fresh");
  return rig.complete(wire::ReplaceCommand{old_name, fresh}) && rig.complete(wire::AddCommand{fresh}) &&
         rig.complete(wire::RemoveCommand{old_name});
}

TEST(Replacing, AFullNodeEnds) {
  Rig rig;
  fill_up(rig, *rig.stores[0]);
  ASSERT_TRUE(replace(rig, "store0"));
  EXPECT_THAT(nodes_of(rig, 0), UnorderedElementsAre("store1", "store2", "fresh"));
}

TEST(Replacing, EndsUnderLoadThoughTheReplicasThatStayAreSlower) {
  Rig rig;
  rig.load(300us);
  rig.knobs(*rig.stores[1]).sync = 10ms;
  const Member fresh = rig.start(Role::kStorage, "fresh");
  rig.knobs(*rig.stores[3]).sync = 10ms;
  ASSERT_TRUE(rig.complete(wire::ReplaceCommand{"store0", fresh}));
  EXPECT_TRUE(rig.complete(wire::RemoveCommand{"store0"}, 3s));
}

TEST(ANodeWhoseDiskHangs, HoldsUpNoAddAndItsReplicasAreRebuilt) {
  Rig rig({.rebuild_after = 5s});
  rig.load();
  rig.knobs(*rig.stores[0]).disk_hangs = rig.knobs(*rig.stores[0]).damaged = true;
  rig.world.run_for(1s);
  ASSERT_TRUE(rig.complete(wire::AddCommand{rig.start(Role::kStorage, "fresh")}, 2s));
  EXPECT_EQ(rig.status_of("store0").replicas, 3);
  rig.world.run_for(8s);
  for (ShardId shard = 0; shard < 3; ++shard)
    EXPECT_THAT(nodes_of(rig, shard), UnorderedElementsAre("store1", "store2", "fresh"));
}

TEST(Replacing, KeepsASmallClusterAsLargeAsItWas) {
  Rig rig({.stores = 2});
  rig.stores[0]->crash();
  ASSERT_TRUE(replace(rig, "store0"));
  EXPECT_THAT(nodes_of(rig, 0), UnorderedElementsAre("store1", "fresh"));
}

TEST(Replacing, ByAMemberShrinksNothing) {
  Rig rig;
  EXPECT_TRUE(rig.complete(wire::ReplaceCommand{"store0", *rig.state().member_at(rig.stores[1]->address())}));
  EXPECT_THAT(rig.state().draining(), testing::IsEmpty());
}

TEST(Replacing, PassesThePinsOn) {
  Rig rig({.stores = 6, .shards = 2});
  pin(rig, {{0, {"store0", "store1", "store2"}}});
  rig.stores[0]->crash();
  ASSERT_TRUE(replace(rig, "store0"));
  EXPECT_THAT(nodes_of(rig, 0), UnorderedElementsAre("fresh", "store1", "store2"));
  EXPECT_THAT(nodes_of(rig, 1), UnorderedElementsAre("store3", "store4", "store5"));
}

TEST(Replacing, PassesThePinsOnToANodeThatWasAddedBefore) {
  Rig rig({.stores = 6, .shards = 4});
  pin(rig, {{0, {"store0", "store1", "store2"}}});
  const Member fresh = rig.start(Role::kStorage, "fresh");
  ASSERT_TRUE(rig.complete(wire::AddCommand{fresh}));
  ASSERT_TRUE(rig.complete(wire::ReplaceCommand{"store0", fresh}));
  ASSERT_TRUE(rig.complete(wire::AddCommand{fresh}) && rig.complete(wire::RemoveCommand{"store0"}));
  EXPECT_THAT(nodes_of(rig, 0), UnorderedElementsAre("fresh", "store1", "store2"));
  for (ShardId shard = 1; shard < 4; ++shard)
    EXPECT_THAT(nodes_of(rig, shard), UnorderedElementsAre("store3", "store4", "store5"));
}

TEST(Pins, ToADeadNodeKeepNoOtherShardFromANewOne) {
  Rig rig({.stores = 6, .shards = 5, .rebuild_after = 2s});
  pin(rig, {{0, {"store0", "store1", "store2"}}});
  rig.stores[0]->crash();
  rig.world.run_for(4s);
  ASSERT_TRUE(rig.complete(wire::AddCommand{rig.start(Role::kStorage, "fresh")}));
  size_t taken = 0;
  for (ShardId shard = 1; shard < 5; ++shard) taken += std::ranges::count(nodes_of(rig, shard), "fresh");
  EXPECT_EQ(taken, 3);
}

TEST(AFullNode, ThatDoesNotLagLeavesItsShardsUnderReplicated) {
  Rig rig;
  rig.knobs(*rig.stores[0]).disk_full = true;
  rig.world.run_for(1s);
  EXPECT_TRUE(rig.status().shards[0].under_replicated);
}

TEST(AFullNode, KeepsItsReplicasIfANewNodeSharesAnothersDomain) {
  for (const size_t full : {1, 3}) {
    Rig rig({.shards = 6});
    for (size_t i = 0; i < full; ++i) rig.knobs(*rig.stores[i]).disk_full = true;
    Member twin = *rig.state().member_at(rig.stores[1]->address());
    Member fresh = rig.start(Role::kStorage, "fresh");
    twin.domain = fresh.domain = "shared";
    ASSERT_TRUE(rig.complete(wire::AddCommand{twin}));
    ASSERT_TRUE(rig.complete(wire::AddCommand{fresh}));
    for (ShardId shard = 0; shard < 6; ++shard)
      EXPECT_THAT(nodes_of(rig, shard),
                  UnorderedElementsAre("store0", testing::AnyOf("store1", "fresh"), "store2"));
  }
}

TEST(AFullNode, ThatDoesNotLagTakesThePlaceOfNoReplicaWithRoom) {
  Rig rig({.shards = 1});
  rig.load();
  const Member fresh = rig.start(Role::kStorage, "fresh");
  StoreKnobs& knobs = rig.knobs(rig.host(fresh.address()));
  knobs.catches_up = false;
  rig.world.run_for(1s);
  ASSERT_TRUE(rig.complete(wire::ReplaceCommand{"store0", fresh}));
  rig.world.run_for(3s);
  ASSERT_EQ(nodes_of(rig, 0).size(), 4);
  rig.load(0ms);
  knobs.disk_full = knobs.catches_up = true;
  rig.world.run_for(3s);
  EXPECT_THAT(nodes_of(rig, 0), testing::Contains("store0"));
  knobs.disk_full = false;
  EXPECT_TRUE(rig.complete(wire::RemoveCommand{"store0"}));
}

}  // namespace
}  // namespace metalog::test
