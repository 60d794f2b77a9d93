// Status, trims and changes of members.
#include <gmock/gmock.h>

#include "sequencer/rig.h"
#include "server/sequencer/raft/messages.h"

namespace metalog::test {
namespace {

using testing::HasSubstr;

TEST(Status, SaysWhoIsUpAndWhoIsSafeToStop) {
  Rig rig;
  rig.load();
  rig.world.run_for(100ms);
  for (const wire::NodeStatus& node : rig.status().nodes) {
    EXPECT_TRUE(node.up && node.safe_to_stop && !node.learner) << node.member.name;
    EXPECT_EQ(node.leader, node.member.name == rig.leader().name());
  }
  rig.stores[0]->crash();
  rig.followers()[0]->crash();
  rig.world.run_for(300ms);
  for (const wire::NodeStatus& node : rig.status().nodes) {
    EXPECT_EQ(node.up, rig.host(node.member.address()).up());
    EXPECT_EQ(node.safe_to_stop, !node.up);
    EXPECT_TRUE(node.up || node.lag > 50);
  }
  for (const wire::ShardStatus& shard : rig.status().shards) {
    EXPECT_TRUE(shard.under_replicated);
    EXPECT_EQ(shard.problem, "");
    EXPECT_NE(shard.primary, "store0");
  }
}

TEST(Trim, IsIdempotentAndRefusesAPointBeyondTheTail) {
  Rig rig;
  rig.load();
  rig.world.run_for(100ms);
  rig.load(0ms);
  rig.world.run_for(50ms);
  const SeqNum tail = rig.state().tail();
  const Rig::Answer beyond = rig.command(wire::TrimCommand{tail + 2});
  EXPECT_EQ(beyond.error, wire::ErrorCode::kBeyondTail);
  EXPECT_EQ(beyond.seq, tail);

  EXPECT_FALSE(rig.command(wire::TrimCommand{tail + 1}).error);
  EXPECT_FALSE(rig.command(wire::TrimCommand{SeqNum(7), true}).error);
  const Trims trims = rig.state().trims();
  EXPECT_EQ(trims.before, tail + 1);
  EXPECT_EQ(trims.forgettings, std::vector({Forgetting{tail, SeqNum(7)}}));
  EXPECT_FALSE(rig.command(wire::TrimCommand{SeqNum(7), true}).error);
  EXPECT_EQ(rig.state().trims(), trims);
}

TEST(Storage, IsAddedTakesItsShareAndIsRemovedUnderLoad) {
  Rig rig({.shards = 8});
  const Member added = rig.start(Role::kStorage, "store3");
  rig.load();
  EXPECT_THAT(rig.command(wire::RemoveCommand{"store0"}).result, HasSubstr("add a storage node first"));
  ASSERT_TRUE(rig.complete(wire::AddCommand{added}));
  for (const Host* store : rig.stores) EXPECT_EQ(rig.status_of(store->name()).replicas, 6);

  rig.command(wire::RemoveCommand{"store0"});
  rig.world.run_for(150ms);
  restart(rig.leader());
  ASSERT_TRUE(rig.complete(wire::RemoveCommand{"store0"}));
  EXPECT_EQ(rig.state().member_at(rig.stores[0]->address()), nullptr);
  rig.stores[0]->crash();
  EXPECT_TRUE(rig.orders_within(10ms));
  for (const wire::ShardStatus& shard : rig.status().shards) EXPECT_EQ(shard.replicas.size(), 3);
  // A shard's primary moves for balance only once its epoch is 2 s old.
  rig.world.run_for(3s);
  for (const char* name : {"store1", "store2", "store3"}) {
    EXPECT_THAT(rig.status_of(name).primaries, testing::AnyOf(2, 3)) << name;
  }
}

TEST(Storage, IsNotAddedBeforeItHasItsShareThoughAnOldNodeIsSilent) {
  Rig rig({.shards = 8});
  const wire::AddCommand add{rig.start(Role::kStorage, "store3")};
  rig.stores[0]->pause();
  rig.world.run_for(1s);
  EXPECT_FALSE(rig.complete(add, 5s));
  EXPECT_THAT(rig.command(add).result, HasSubstr("store0 to come back"));
  rig.stores[0]->resume();
  ASSERT_TRUE(rig.complete(add));
  EXPECT_EQ(rig.status_of("store3").replicas, 6);
}

TEST(Storage, IsAddedBesideANodeThatStaysAway) {
  for (const Duration rebuild_after : {Duration(3s), Duration(24h)}) {
    Rig rig({.rebuild_after = rebuild_after});
    rig.stores[0]->pause();
    EXPECT_TRUE(rig.complete(wire::AddCommand{rig.start(Role::kStorage, "store3")}, 70s));
  }
}

TEST(Storage, ThatIsDrainedStaysAMemberAndCanComeBack) {
  Rig rig({.stores = 4, .shards = 4});
  rig.load();
  ASSERT_TRUE(rig.complete(wire::DrainCommand{"store1"}));
  const wire::NodeStatus drained = rig.status_of("store1");
  EXPECT_TRUE(drained.draining && drained.safe_to_stop && drained.replicas == 0);
  ASSERT_TRUE(rig.complete(wire::AddCommand{drained.member}));
  EXPECT_EQ(rig.status_of("store1").replicas, 3);
}

TEST(Storage, ThatStaysAwayIsRebuiltElsewhereIfThereIsRoom) {
  for (const size_t stores : {3, 4}) {
    Rig rig({.stores = stores, .shards = 4, .rebuild_after = 2s});
    rig.load();
    const uint32_t replicas = rig.status_of("store0").replicas;
    rig.stores[0]->power_loss();
    rig.world.run_for(1900ms);
    EXPECT_EQ(rig.status_of("store0").replicas, replicas);
    rig.world.run_for(2s);
    EXPECT_EQ(rig.status_of("store0").replicas, stores == 3 ? replicas : 0);
    for (const wire::ShardStatus& shard : rig.status().shards) EXPECT_EQ(shard.under_replicated, stores == 3);
  }
}

TEST(Sequencers, GrowFromOneToThreeAndLoseTheFirst) {
  Rig rig({.sequencers = 1});
  rig.load();
  for (const char* name : {"seq1", "seq2"})
    ASSERT_TRUE(rig.complete(wire::AddCommand{rig.start(Role::kSequencer, name)}));
  EXPECT_EQ(rig.leader().metric("sequencer_term"), 1);
  rig.world.run_for(200ms);
  rig.sequencers[0]->power_loss();
  EXPECT_TRUE(rig.orders_within(200ms));
  EXPECT_TRUE(rig.gets_barrier());
}

TEST(Sequencers, TheLeaderItselfCanBeReplaced) {
  Rig rig;
  rig.load();
  Host& old = rig.leader();
  ASSERT_TRUE(rig.complete(wire::AddCommand{rig.start(Role::kSequencer, "seq3")}));
  ASSERT_TRUE(rig.complete(wire::RemoveCommand{old.name()}));
  const double term = rig.leader().metric("sequencer_term");
  rig.world.run_for(2s);
  EXPECT_EQ(rig.leader().metric("sequencer_term"), term);
  old.power_loss();
  rig.leader().power_loss();
  EXPECT_TRUE(rig.orders_within(200ms));
}

TEST(Sequencers, SeveralAreAddedSideBySide) {
  Rig rig;
  const std::array joiners{rig.start(Role::kSequencer, "seq3"), rig.start(Role::kSequencer, "seq4")};
  for (int round = 0; round < 20; ++round) {
    for (const Member& joiner : joiners) {
      EXPECT_FALSE(rig.command(wire::AddCommand{joiner}).error);
      rig.world.run_for(100ms);
    }
  }
  for (const Member& joiner : joiners) EXPECT_NE(rig.state().member_at(joiner.address()), nullptr);
}

TEST(Sequencers, OneThatNeverStartsIsNotAdded) {
  Rig rig({.sequencers = 1});
  rig.load();
  EXPECT_FALSE(rig.complete(wire::AddCommand{{"typo", Role::kSequencer, "nowhere:1"}}, 1s));
  EXPECT_TRUE(rig.orders_within(10ms));
}

TEST(Relays, ComeAndGo) {
  Rig rig;
  const Member relay{"relay0", Role::kRelay, "relay0:1"};
  ASSERT_TRUE(rig.complete(wire::AddCommand{relay}));
  EXPECT_NE(rig.state().member_at(relay.address()), nullptr);
  ASSERT_TRUE(rig.complete(wire::RemoveCommand{"relay0"}));
  EXPECT_EQ(rig.state().member_at(relay.address()), nullptr);
}

TEST(BadCommands, AreRefusedWithAReason) {
  Rig rig({.sequencers = 1});
  const std::vector<std::pair<wire::Command, std::string>> cases = {
      {wire::AddCommand{{"e", Role::kEngine, "e:1"}}, "are members"},
      {wire::AddCommand{{"", Role::kRelay, "r:1"}}, "needs a name"},
      {wire::AddCommand{{"../r\n", Role::kRelay, "r:1"}}, "isn't a name"},
      {wire::AddCommand{{"s", Role::kStorage, "s:1", "", 255}}, "1 to 64 loops"},
      {wire::AddCommand{{"q", Role::kSequencer, "q:1", "", 2}}, "has one loop"},
      {wire::AddCommand{{"store0", Role::kRelay, "r:1"}}, "a member already"},
      {wire::DrainCommand{"seq0"}, "no storage node"},
      {wire::RemoveCommand{"seq0"}, "only sequencer"}};
  for (const auto& [command, reason] : cases) {
    const Rig::Answer answer = rig.command(command);
    EXPECT_EQ(answer.error, wire::ErrorCode::kInvalid);
    EXPECT_THAT(answer.result, HasSubstr(reason));
  }
}

}  // namespace
}  // namespace metalog::test
