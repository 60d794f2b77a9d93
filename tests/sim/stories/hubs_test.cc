// Twelve racks, of whose relays three are hubs.
#include "common/wire/connectivity.h"
#include "server/ordering/tree.h"
#include "sim/stories/load.h"
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

class Hubs : public Story {
 protected:
  static constexpr size_t kRacks = 12;

  static ClusterOptions with_hubs() {
    ClusterOptions options = large_cluster(kRacks, kRacks);
    options.storage_nodes = options.shards = 12;
    options.racks = true;
    options.tuning.fan_out = 3;
    return options;
  }

  Hubs() : Story(with_hubs()) {
    network().options.min_delay = 500us;
    network().options.max_delay = 1500us;
    const Tree tree(cluster.state().members(), cluster.options().tuning.fan_out);
    for (Node* relay : cluster.nodes(Role::kRelay))
      (tree.hubs_of(relay->member.address()).empty() ? hubs : leaves).push_back(relay);
    load.run_for(1500ms, 1);
    load.finish();
    network().add_filter([this](const Host& from, const Host& to, const Message& message) {
      const auto is_hub = [&](const Node* hub) { return &hub->host() == &from; };
      if (role_of(to.address()) == Role::kSequencer && role_of(from.address()) != Role::kSequencer &&
          std::ranges::none_of(hubs, is_hub) && !is_witnessing(message))
        past_the_hubs.insert(from.name());
      return Treatment::kDeliver;
    });
  }

  double failovers() { return cluster.leader()->host().metric("shard_failovers_total"); }
  Client& engine_at(const Node& relay) {
    return engine(std::stoul(relay.member.name.substr(Bytes("relay").size())));
  }

  Load load{cluster};
  std::vector<Node*> hubs;
  std::vector<Node*> leaves;
  std::set<std::string>
      past_the_hubs;  // The other nodes that have written to a sequencer, except as witnesses.
};

TEST_F(Hubs, AloneTalkToTheSequencers) {
  ASSERT_EQ(hubs.size(), 3);
  load.run_for(1s, 5);
  EXPECT_LT(load.finish(), 50ms);
  cluster.run_for(3s);
  EXPECT_THAT(past_the_hubs, IsEmpty());
  EXPECT_EQ(cluster.leader()->host().metric("sequencer_subscribers"), 3);

  const auto status = *decode<wire::ClusterStatus>(engine(0).insist(wire::StatusCommand{}).text);
  EXPECT_EQ(status.additions.engines.size(), kRacks);
  EXPECT_EQ(std::ranges::count(status.nodes, false, &wire::NodeStatus::up), 0);
}

TEST_F(Hubs, OnlyAFewWitnessesAnswerTheLeaderBesideThem) {
  std::set<std::string> witnesses;
  const size_t count =
      network().add_filter([&](const Host& from, const Host& /*to*/, const Message& message) {
        if (role_of(from.address()) == Role::kStorage && is_witnessing(message))
          witnesses.insert(from.name());
        return Treatment::kDeliver;
      });
  load.run_for(200ms, 5);
  load.finish();
  network().remove_filter(count);
  EXPECT_EQ(witnesses.size(), 9U);
}

TEST_F(Hubs, OneThatLostTheSequencersGivesNoStaleBarrier) {
  network().partition(hubs[0]->loops, cluster.hosts(Role::kSequencer));
  const SeqNum seq = engine_at(*hubs[1]).append(tag, "unseen").seq;
  std::vector<Pending> tails;
  tails.reserve(kRacks);
  for (size_t i = 0; i < kRacks; ++i) tails.push_back(engine(i).start(Read{.limit = 0}));
  for (size_t i = 0; i < kRacks; ++i) EXPECT_EQ(engine(i).await(tails[i]).upto, seq);
}

TEST_F(Hubs, ALostOneCostsNoFailoverAndLittleTime) {
  for (const auto fault : {&Node::crash, &Node::power_loss, &Node::pause}) {
    for (const Node* hub : hubs) {
      load.run_for(50ms, 2);
      (hub->*fault)();
      load.run_for(400ms, 2);
      EXPECT_LT(load.finish(), 150ms) << hub->member.name;
      hub->resume();
      hub->boot();
      cluster.run_for(1500ms);
    }
  }
  EXPECT_EQ(failovers(), 0);
  EXPECT_THAT(past_the_hubs, IsEmpty());
}

TEST_F(Hubs, ALostRelayOrHubMakesNoIdleReplicaLookDead) {
  for (const Node* relay : cluster.nodes(Role::kRelay)) {
    relay->pause();
    cluster.run_for(500ms);
    relay->resume();
    cluster.run_for(1500ms);
  }
  EXPECT_EQ(failovers(), 0);
}

TEST_F(Hubs, ABrokenConnectionToARelayMakesNoIdleReplicaLookDead) {
  network().options.max_delay = 5ms;
  int told = 0;
  const size_t filter =
      network().add_filter([&](const Host& /*from*/, const Host& to, const Message& message) {
        told +=
            message.type == wire::Disconnected::kType && role_of(to.address()) == Role::kSequencer ? 1 : 0;
        return Treatment::kDeliver;
      });
  for (int round = 0; round < 40; ++round) {
    for (const Node* node : cluster.nodes(Role::kStorage))
      network().hang_up(node->host(), leaves[round % leaves.size()]->host().address());
    cluster.run_for(201ms);
  }
  network().remove_filter(filter);
  EXPECT_GT(told, 40);
  EXPECT_EQ(failovers(), 0);
}

TEST_F(Hubs, NorDoesOneThatIsReportedJustAfterAHeartbeat) {
  Host& primary = cluster.primary(0).host();
  cluster.run_for(1s);
  const size_t late = cluster.hold({.types = {wire::Report::kType}, .from = {&primary}});
  cluster.run_until("a heartbeat", [&] { return network().held() > 0; });
  network().release_held();
  cluster.run_for(5ms);
  hubs[0]->host().send(cluster.leader()->host().address(), wire::Disconnected{primary.address()});
  cluster.run_for(54ms);
  network().remove_filter(late);
  network().release_held();
  cluster.run_for(100ms);
  EXPECT_EQ(failovers(), 0);
}

TEST_F(Hubs, ACrashedOneSendsNoEngineOutOfAnotherRack) {
  const auto engines = [&] {
    std::vector<double> counts;
    counts.reserve(leaves.size());
    for (const Node* relay : leaves) counts.push_back(relay->host().metric("relay_engines"));
    return counts;
  };
  hubs[0]->crash();
  for (int i = 0; i < 50; ++i) {
    cluster.run_for(1ms);
    ASSERT_THAT(engines(), testing::Each(testing::Ge(1))) << i;
  }
}

TEST_F(Hubs, ASlowOneIsLeftWithoutAFailoverAndLaterTakenBack) {
  Host& hub = hubs[0]->host();
  const double subscribers = hub.metric("relay_subscribers");
  for (const Duration delay : {20ms, 100ms, 300ms}) {
    hub.options.link.delay = delay;
    load.run_for(1500ms, 1);
    load.finish();
    load.run_for(500ms, 1);
    EXPECT_LT(load.finish(), 100ms) << delay / 1ms;
    hub.options.link.delay = {};
    load.run_for(3s, 1);
    EXPECT_EQ(hub.metric("relay_subscribers"), subscribers) << delay / 1ms;
  }
  EXPECT_EQ(failovers(), 0);
  EXPECT_THAT(past_the_hubs, IsEmpty());
}

TEST_F(Hubs, SlowSequencersCauseNoFailoverAndNobodyGoesPastTheHubs) {
  // The sequencers are close to each other, and far from all the rest.
  const auto set_delay = [&](Duration delay) {
    for (const Node* hub : hubs) hub->host().options.link.delay = delay;
  };
  for (const Duration delay : {30ms, 60ms, 0ms}) {
    set_delay(delay);
    load.run_for(2s, 1);
  }
  load.finish();
  EXPECT_EQ(failovers(), 0);
  EXPECT_THAT(past_the_hubs, IsEmpty());
}

TEST_F(Hubs, WithAllOfThemLostRelaysGoToTheSequencersAndLaterReturn) {
  for (const Node* hub : hubs) hub->power_loss();
  load.run_for(1s, 1);
  EXPECT_LT(load.finish(), 1s);
  EXPECT_THAT(past_the_hubs, testing::Each(testing::StartsWith("relay")));
  for (const Node* hub : hubs) hub->boot();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.leader()->host().metric("sequencer_subscribers"), 3);
}

TEST_F(Hubs, StarvedRelaysMakeNoStorageNodeLookDownAndALostOneStillDoes) {
  const auto down = [&] {
    const auto status = *decode<wire::ClusterStatus>(engine(0).insist(wire::StatusCommand{}).text);
    return std::ranges::count(status.nodes, false, &wire::NodeStatus::up);
  };
  for (const Duration delay : {60ms, 150ms, 0ms}) {
    for (Host* relay : cluster.hosts(Role::kRelay)) relay->options.max_turn_delay = delay + 20us;
    for (int i = 0; i < 12; ++i) {
      load.run_for(300ms, 0.2);
      EXPECT_EQ(down(), 0) << delay / 1ms;
    }
  }
  load.finish();
  cluster.storage(0).crash();
  cluster.storage(1).power_loss();
  cluster.run_for(100ms);
  EXPECT_EQ(down(), 1);
  cluster.run_for(1s);
  EXPECT_EQ(down(), 2);
}

TEST_F(Hubs, TheyFollowANewLeader) {
  cluster.leader()->power_loss();
  load.run_for(500ms, 5);
  EXPECT_LT(load.finish(), 300ms);
  EXPECT_EQ(failovers(), 0);
  EXPECT_THAT(past_the_hubs, IsEmpty());
}

TEST_F(Hubs, ALostPrimaryIsReplacedAsSoonAsWithoutThem) {
  const auto time_failover = [&](ShardId id, void (Node::*fault)() const) {
    load.run_for(100ms, 5);
    const Node& primary = cluster.primary(id);
    const Time began = cluster.world().now();
    (primary.*fault)();
    while (&cluster.primary(id) == &primary && cluster.world().now() < began + 1s) load.run_for(1ms, 5);
    return cluster.world().now() - began;
  };
  EXPECT_LT(time_failover(0, &Node::crash), 70ms);
  EXPECT_LT(time_failover(1, &Node::power_loss), 180ms);
}

TEST_F(Hubs, NodesThatComeBackLearnTheMetalogFromThem) {
  for (const Node* node : {leaves[0], leaves[1], &cluster.storage(0), &cluster.storage(1)}) node->restart();
  for (size_t i = 0; i < kRacks; ++i) restart_engine(i);
  cluster.settle();
  load.run_for(100ms, 1);
  load.finish();
  EXPECT_THAT(past_the_hubs, IsEmpty());
}

TEST_F(Hubs, ATagIsErasedThoughItsPrimaryHasNeverDialledTheLeader) {
  const SeqNum seq = append(tag, "secret");
  for (const Node* node : cluster.nodes(Role::kStorage)) node->restart();
  cluster.settle();
  ASSERT_THAT(past_the_hubs, IsEmpty());
  const Answer erased = engine(0).insist(wire::EraseCommand{.tag = tag, .upto = seq});
  EXPECT_TRUE(erased.ok()) << erased;
}

TEST_F(Hubs, ARemovedOneIsReplacedByAnotherRelay) {
  ASSERT_TRUE(engine(0).insist(wire::RemoveCommand{hubs[0]->member.name}).ok());
  load.run_for(500ms, 1);
  hubs[0]->crash();
  load.run_for(2s, 1);
  EXPECT_LT(load.finish(), 150ms);
  EXPECT_EQ(cluster.leader()->host().metric("sequencer_subscribers"), 3);
  // The command itself went straight there.
  EXPECT_THAT(past_the_hubs, ElementsAre("engine0", testing::StartsWith("relay")));
  EXPECT_EQ(failovers(), 0);
}

// Three relays need no hubs, but the storage loops are too many for the leader.
class ManyStorageLoops : public Story {
 protected:
  ManyStorageLoops() : Story({.storage_nodes = 6, .shards = 6, .relays = 3, .tuning = {.fan_out = 3}}) {
    cluster.run_for(2s);
  }
};

TEST_F(ManyStorageLoops, ReportOnlyThroughRelaysUnlessAllOfThoseAreLost) {
  size_t direct = 0;
  const size_t count = network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    if (role_of(from.address()) == Role::kStorage && role_of(to.address()) == Role::kSequencer &&
        !is_witnessing(message))
      ++direct;
    return Treatment::kDeliver;
  });
  for (const Node* relay : cluster.nodes(Role::kRelay)) {
    relay->pause();
    append_many(tag, 10);
    cluster.run_for(500ms);
    relay->resume();
    cluster.run_for(1500ms);
  }
  EXPECT_EQ(direct, 0U);
  for (const Node* relay : cluster.nodes(Role::kRelay)) relay->power_loss();
  append_many(tag, 10);
  network().remove_filter(count);
  EXPECT_GT(direct, 0U);
  EXPECT_EQ(cluster.leader()->host().metric("shard_failovers_total"), 0);
}

}  // namespace
}  // namespace metalog::sim
