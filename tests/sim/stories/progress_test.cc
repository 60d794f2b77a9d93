// Nodes that are heard, but that can't do their work.
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

// No connection between the two sides is left, and none can be made. The first side restarts for that.
std::vector<Host*> following_sequencers(SimCluster& cluster) {
  std::vector<Host*> followers = cluster.hosts(Role::kSequencer);
  std::erase(followers, &cluster.leader()->host());
  return followers;
}

class Ageing : public Story {
 protected:
  explicit Ageing(ClusterOptions options = {}) : Story((options.retention = {.age = 8s}, options)) {
    append(tag, "first");
  }

  void expect_no_ageing_until(const std::function<void()>& repair) {
    for (int i = 0; i < 20; ++i) engine(0).call(append_of(tag, text("probe", i)), 1s), cluster.run_for(1s);
    EXPECT_EQ(cluster.state().trims().before, SeqNum(1));
    repair();
    cluster.run_until("a trim", [&] { return cluster.state().trims().before > SeqNum(1); });
  }
};

TEST_F(Ageing, StopsWhileNoEngineReachesStorage) {
  put_firewall(network(), cluster.hosts(Role::kStorage), cluster.hosts(Role::kEngine));
  expect_no_ageing_until([&] { network().heal(); });
}

TEST_F(Ageing, StopsWhileReplicasDoNotReachEachOther) {
  put_firewall(network(), cluster.hosts(Role::kStorage), cluster.hosts(Role::kStorage));
  expect_no_ageing_until([&] { network().heal(); });
}

TEST_F(Ageing, StopsWhileDisksHang) {
  for (const Node* node : cluster.followers(0))
    node->host().disk().options = {.min_latency = 1h, .max_latency = 1h};
  expect_no_ageing_until([&] {
    EXPECT_THAT(cluster.hosts(Role::kStorage),
                testing::Contains(testing::ResultOf([](const Host* host) { return host->health().problem; },
                                                    HasSubstr("disk"))));
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options = {};
    cluster.power_cycle_all();
  });
}

TEST_F(Ageing, GoesOnWhileOneEngineAndOneReplicaAreCutOff) {
  put_firewall(network(), {&engine(1).host()}, cluster.hosts(Role::kStorage));
  cluster.storage(0).crash();
  cluster.run_for(10s);
  EXPECT_GT(cluster.state().trims().before, SeqNum(1));
}

TEST_F(Ageing, StopsWhileNoEngineGetsABarrier) {
  put_firewall(network(), cluster.hosts(Role::kEngine), cluster.hosts(Role::kSequencer));
  cluster.run_for(1s);
  expect_no_ageing_until([&] { network().heal(); });
}

TEST_F(Ageing, GoesOnWhileTheEnginesReachOnlyTheLeader) {
  put_firewall(network(), cluster.hosts(Role::kEngine), following_sequencers(cluster));
  for (int i = 0; i < 12; ++i, cluster.run_for(1s)) ASSERT_TRUE(engine(0).call(Read{.limit = 0}, 1s).ok());
  EXPECT_GT(cluster.state().trims().before, SeqNum(1));
  network().heal();
}

TEST_F(Ageing, StopsWhileSyncsFail) {
  const std::vector<Node*> failing = cluster.followers(0);
  for (const Node* node : failing) node->disk().options.failing_syncs = 1'000'000;
  expect_no_ageing_until([&] {
    for (const Node* node : failing) node->disk().options.failing_syncs = 0;
  });
}

TEST_F(Ageing, GoesOnWhileTheEnginesReachOnlyThePrimaries) {
  put_firewall(network(), {&cluster.storage(1).host(), &cluster.storage(2).host()},
               cluster.hosts(Role::kEngine));
  cluster.run_for(20s);
  EXPECT_GT(cluster.state().trims().before, SeqNum(1));
  network().heal();
}

struct AgeingOfTwoGroups : Ageing {
  AgeingOfTwoGroups() : Ageing({.storage_nodes = 6, .shards = 4}) {}
};

TEST_F(AgeingOfTwoGroups, StopsWhileSomeShardsAreDown) {
  const std::vector<Node*> down = cluster.followers(0);
  for (const Node* node : down) node->crash();
  expect_no_ageing_until([&] { down[0]->boot(); });
}

class OneRelay : public Story {
 protected:
  OneRelay() : Story({.relays = 1}) {
    append(tag, "first");
    cluster.run_for(2s);
  }

  void expect_engines_to_do_without_it() {
    EXPECT_TRUE(engine(0).call(append_of(tag, "second"), 15s).ok());
    EXPECT_TRUE(engine(0).call(Read{.tag = tag}, 15s).ok());
    for (int i = 0; i < 30; ++i, cluster.run_for(200ms)) {
      EXPECT_TRUE(engine(0).call(append_of(tag, text("later", i)), 100ms).ok()) << i;
      EXPECT_TRUE(engine(0).call(Read{.tag = tag}, 100ms).ok()) << i;
    }
    EXPECT_NE(relay.health().problem, "");
    network().heal();
    cluster.run_until("the relay's return", [&] { return relay.metric("relay_engines") == 2; });
    EXPECT_EQ(relay.health().problem, "");
  }

  Host& relay = cluster.relay(0).host();
};

TEST_F(OneRelay, ThatIsCutOffFromStorageIsPassedBy) {
  put_firewall(network(), cluster.hosts(Role::kStorage), {&relay});
  expect_engines_to_do_without_it();
}

TEST_F(OneRelay, ThatNoSequencerHearsIsPassedBy) {
  for (const Host* sequencer : cluster.hosts(Role::kSequencer)) network().block(relay, *sequencer);
  expect_engines_to_do_without_it();
}

TEST_F(OneRelay, ThatReachesOnlyTheLeaderServesEnginesThatHaveNoOtherWay) {
  const Term term = cluster.state().term();
  put_firewall(network(), {&relay}, following_sequencers(cluster));
  cluster.run_for(3s);
  put_firewall(network(), cluster.hosts(Role::kEngine), cluster.hosts(Role::kStorage));
  put_firewall(network(), cluster.hosts(Role::kEngine), cluster.leader()->loops);
  cluster.run_for(3s);
  for (int i = 0; i < 30; ++i, cluster.run_for(200ms)) {
    const Answer made = engine(0).call(append_of(tag, text("later", i)), 100ms);
    ASSERT_TRUE(made.ok()) << i;
    EXPECT_TRUE(engine(1).call(Read{.tag = other_tag}, 100ms).ok()) << i;
    EXPECT_TRUE(engine(1).call(wire::EraseCommand{tag, made.seq}, 1s).ok()) << i;
    EXPECT_TRUE(engine(0).call(Trim{made.seq}, 1s).ok()) << i;
  }
  EXPECT_EQ(relay.health().problem, "");
  EXPECT_EQ(cluster.state().term(), term);
  network().heal();
}

TEST_F(OneRelay, FailsItsHealthCheckOnceItIsRemoved) {
  carry_out(cluster, wire::RemoveCommand{relay.name()});
  cluster.run_for(1s);
  EXPECT_THAT(relay.health().problem, HasSubstr("no member"));
}

class CutOffEngines : public Story {};

TEST_F(CutOffEngines, GetAnotherLeaderIfNoneReachesThisOne) {
  network().partition(cluster.hosts(Role::kEngine), cluster.leader()->loops);
  EXPECT_TRUE(engine(0).call(Read{.tag = tag}, 10s).ok());
}

TEST_F(CutOffEngines, GetAnotherLeaderIfTheOnlyOneThatReachesThisOneReachesNoStorage) {
  put_firewall(network(), {&engine(1).host()}, cluster.hosts(Role::kStorage));
  put_firewall(network(), {&engine(0).host()}, cluster.leader()->loops);
  cluster.run_for(1s);
  EXPECT_TRUE(engine(0).call(append_of(tag, "charge"), 10s).ok());
  network().heal();
}

using CutOffStorage = Story;

TEST_F(CutOffStorage, GetsAnotherLeaderThanTheOneThatAllHaveElected) {
  append(tag, "reserve");
  const size_t absence = leave_storage_only_witnessing(cluster);
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->restart();
  ASSERT_TRUE(cluster.run_until("a leader", [&] { return cluster.leader() != nullptr; }));
  network().remove_filter(absence);
  put_firewall(network(), cluster.hosts(Role::kStorage), cluster.leader()->loops);
  EXPECT_TRUE(engine(0).call(append_of(tag, "charge"), 15s).ok());
  network().heal();
}

using ReplicasCutApart = Story;

TEST_F(ReplicasCutApart, GetALeaderThatHearsTheThird) {
  append(tag, "reserve");
  put_firewall(network(), cluster.storage(1).loops, cluster.storage(2).loops);
  cluster.run_for(2s);
  put_firewall(network(), cluster.storage(0).loops, cluster.leader()->loops);
  EXPECT_TRUE(engine(0).call(append_of(tag, "charge"), 15s).ok());
  network().heal();
}

struct CutOffEnginesBehindARelay : Story {
  CutOffEnginesBehindARelay() : Story({.relays = 1}) {}
};

TEST_F(CutOffEnginesBehindARelay, KeepTheirLeaderIfTheRelayMissesTheOnlySequencerThatTheyReach) {
  append(tag, "charge");
  const auto leader = cluster.leader();
  std::vector<sim::Host*> others = cluster.hosts(Role::kSequencer);
  const auto follower = std::ranges::find_if(others, [&](sim::Host* it) { return it != leader->loops[0]; });
  put_firewall(network(), cluster.hosts(Role::kRelay), {*follower});
  others.erase(follower);
  put_firewall(network(), cluster.hosts(Role::kEngine), others);
  put_firewall(network(), cluster.hosts(Role::kEngine), cluster.hosts(Role::kStorage));
  cluster.run_for(10s);
  EXPECT_EQ(cluster.leader(), leader);
  EXPECT_TRUE(engine(0).call(append_of(tag, "ship"), 10s).ok());
  network().heal();
}

TEST_F(CutOffEnginesBehindARelay, GetAnotherLeaderIfTheRelayMissesTheOnlySequencerThatTheyReach) {
  append(tag, "charge");
  const auto leader = cluster.leader();
  std::vector<Host*> followers = cluster.hosts(Role::kSequencer);
  std::erase(followers, leader->loops[0]);
  put_firewall(network(), cluster.hosts(Role::kEngine), followers);
  put_firewall(network(), cluster.hosts(Role::kEngine), cluster.hosts(Role::kStorage));
  cluster.run_for(5s);
  put_firewall(network(), cluster.hosts(Role::kRelay), leader->loops);
  cluster.run_for(10s);
  EXPECT_TRUE(engine(0).call(append_of(tag, "ship"), 10s).ok());
  network().heal();
}

TEST_F(CutOffEnginesBehindARelay, AreLedByTheOnlySequencerThatTheRelayReaches) {
  append(tag, "charge");
  Host* reached = following_sequencers(cluster).back();
  std::vector<Host*> others = cluster.hosts(Role::kSequencer);
  std::erase(others, reached);
  put_firewall(network(), cluster.hosts(Role::kEngine), following_sequencers(cluster));
  put_firewall(network(), cluster.hosts(Role::kEngine), cluster.hosts(Role::kStorage));
  cluster.run_for(5s);
  put_firewall(network(), cluster.hosts(Role::kRelay), others);
  cluster.run_for(10s);
  const Term term = cluster.state().term();
  for (int i = 0; i < 10; ++i, cluster.run_for(1s)) {
    ASSERT_TRUE(engine(0).call(append_of(tag, text("ship", i)), 1s).ok()) << i;
    ASSERT_TRUE(engine(1).call(Read{.tag = tag}, 1s).ok()) << i;
  }
  EXPECT_EQ(cluster.state().term(), term);
  network().heal();
}

TEST_F(CutOffEnginesBehindARelay, GetAnotherLeaderForTheirCommands) {
  const SeqNum seq = append(tag, "charge");
  put_firewall(network(), cluster.hosts(Role::kEngine), cluster.leader()->loops);
  cluster.run_for(1s);
  EXPECT_TRUE(engine(0).call(wire::TrimCommand{seq + 1}, 15s).ok());
  network().heal();
}

TEST_F(CutOffEngines, OneThatReachesOnlyTheLeaderReadsOrFailsItsHealthCheck) {
  network().partition({&engine(0).host()}, following_sequencers(cluster));
  EXPECT_TRUE(engine(0).call(Read{.tag = tag}, 1s).ok());
  EXPECT_TRUE(engine(0).call(Read{.tag = tag}, 3ms).ok());  // Only the first waits for a timeout.
  cluster.drop({.types = {wire::WholeBarrierRequest::kType}});
  EXPECT_FALSE(engine(0).call(Read{.tag = tag}, 3s).ok());
  EXPECT_THAT(engine(0).host().health().problem, HasSubstr("majority"));
}

TEST_F(CutOffEngines, GetNoBarrierFromALeaderThatWasDeposedInItsSleep) {
  Host& deposed = cluster.leader()->host();
  network().partition({&engine(1).host()}, following_sequencers(cluster));
  ASSERT_TRUE(engine(1).call(Read{.limit = 0}, 1s).ok());
  deposed.pause();
  network().isolate({&engine(1).host(), &deposed});
  append(tag, "charge");
  deposed.resume();
  EXPECT_FALSE(engine(1).call(Read{.limit = 0}, 1s).ok());
}

TEST_F(Ageing, StopsWhileMostSequencersDisksHang) {
  const std::vector<Host*> followers = following_sequencers(cluster);
  for (Host* host : followers) host->disk().options = {.min_latency = 1h, .max_latency = 1h};
  cluster.run_for(20s);
  EXPECT_EQ(cluster.leader()->host().metric("shards_stalled"), cluster.options().shards);
  for (Host* host : followers) {
    host->disk().options = {};
    host->disk().finish_work();
  }
  cluster.run_for(1s);
  EXPECT_EQ(cluster.state().trims().before, SeqNum(1));
}

// With three relays, the cluster counts as large.
class RelaysCutOffFromOneShard : public Story, public testing::WithParamInterface<size_t> {
 protected:
  RelaysCutOffFromOneShard()
      : Story({.storage_nodes = 9,
               .shards = 3,
               .relays = GetParam(),
               .tuning = {.fan_out = GetParam() > 2 ? 4U : 24U}}) {}
};

TEST_P(RelaysCutOffFromOneShard, ArePassedByForThatShardAndSaySo) {
  put_firewall(network(), replicas_of(0), cluster.hosts(Role::kRelay));
  cluster.run_for(3s);
  EXPECT_TRUE(engine(0).call(append_of(tag, "first"), 5s).ok());
  EXPECT_EQ(engine(1).call(Read{.tag = tag}, 5s).records.size(), 1U);
  cluster.run_for(3s);
  EXPECT_THAT(cluster.relay(0).host().health().problem, HasSubstr("1 of 3 shards"));
  network().heal();
}

INSTANTIATE_TEST_SUITE_P(Relays, RelaysCutOffFromOneShard, testing::Values(1, 2, 3));

// With a fan-out of 2, the cluster counts as large.
struct AgeingWithRelays : Ageing, testing::WithParamInterface<uint32_t> {
  AgeingWithRelays() : Ageing({.relays = 2, .tuning = {.fan_out = GetParam()}}) {}
};

TEST_P(AgeingWithRelays, StopsWhileOnlyThoseReachStorage) {
  std::vector<Host*> beyond = cluster.hosts(Role::kStorage);
  std::ranges::copy(cluster.hosts(Role::kRelay), std::back_inserter(beyond));
  put_firewall(network(), beyond, cluster.hosts(Role::kEngine));
  expect_no_ageing_until([&] { network().heal(); });
}

INSTANTIATE_TEST_SUITE_P(FanOut, AgeingWithRelays, testing::Values(24, 2));

class SafeToStop : public Story {
 protected:
  SafeToStop() : Story({.shards = 1}) {}

  bool is_safe_to_stop(const Node& node) {
    cluster.run_for(5s);
    const auto status = decode<wire::ClusterStatus>(engine(0).insist(wire::StatusCommand{}).text).value();
    return std::ranges::find(status.nodes, node.member, &wire::NodeStatus::member)->safe_to_stop;
  }
};

TEST_F(SafeToStop, IsNoPrimaryWhoseFollowersDoNotReachEachOther) {
  const Node& primary = cluster.primary(0);
  const std::vector<Node*> followers = cluster.followers(0);
  EXPECT_TRUE(is_safe_to_stop(primary));
  put_firewall(network(), followers[0]->loops, followers[1]->loops);
  EXPECT_FALSE(is_safe_to_stop(primary));
  network().heal();
}

TEST_F(SafeToStop, IsNoLeaderThatAloneIsReachedByStorage) {
  const Node& leader = *cluster.leader();
  std::vector<Host*> followers = cluster.hosts(Role::kSequencer);
  std::erase(followers, &leader.host());
  EXPECT_TRUE(is_safe_to_stop(leader));
  put_firewall(network(), cluster.hosts(Role::kStorage), followers);
  EXPECT_FALSE(is_safe_to_stop(leader));
  network().heal();
}

}  // namespace
}  // namespace metalog::sim
