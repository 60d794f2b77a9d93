// A node that is slower than its peers loses its duties, and nothing else moves any.
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

// With and without relays.
class SlowNodes : public Story, public testing::WithParamInterface<size_t> {
 protected:
  SlowNodes() : Story(large_cluster(6, GetParam())) {
    load.run_for(1s, 1);
    load.finish();
    calm = load.p99({});
    began = cluster.world().now();
  }

  // The load goes on, while the node stops for 60 ms in every 100.
  void stutter(const Node& node, Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      node.pause();
      load.run_for(60ms, 1);
      node.resume();
      load.run_for(40ms, 1);
    }
  }
  void expect_calm_after_two_seconds() {
    load.finish();
    EXPECT_LT(load.p99(began + 2s) / 1us, 2 * calm / 1us);
  }
  uint64_t moves() {
    uint64_t sum = cluster.state().term().value;
    for (ShardId id = 0; id < cluster.state().shard_count(); ++id) sum += shard(id).epoch.value;
    return sum;
  }
  // Round trips get a median of 4 ms and a p99 of 20.
  void add_noise() {
    network().options.min_delay = 1ms;
    network().options.max_delay = 3ms;
    for (Node& node : cluster.nodes()) node.host().options.link = {.loss = 0.003, .resend_after = 18ms};
  }
  // The load goes on, while whichever node has the duty is slow.
  void slow_down(const std::function<Node*()>& on_duty, Duration duration) {
    for (; duration > 0s; duration -= 50ms) {
      cluster.run_until("a node on duty", [&] { return on_duty() != nullptr; });
      HostOptions& options = on_duty()->host().options;
      options.link.delay = 15ms;
      load.run_for(50ms, 1);
      options.link.delay = {};
    }
  }

  Load load{cluster};
  Duration calm{};
  Time began;
};

TEST_P(SlowNodes, ALeaderThatStuttersLosesTheLead) {
  stutter(*cluster.leader(), 5s);
  expect_calm_after_two_seconds();
}

TEST_P(SlowNodes, ALeaderWithASlowAndLossyNetworkLosesTheLead) {
  cluster.leader()->host().options.link = {.delay = 20ms, .loss = 0.002};
  load.run_for(5s, 1);
  expect_calm_after_two_seconds();
}

TEST_P(SlowNodes, SoDoesOneThatIsOnlyAFewMillisecondsAway) {
  cluster.leader()->host().options.link.delay = 3ms;
  load.run_for(4s, 1);
  expect_calm_after_two_seconds();
}

TEST_P(SlowNodes, AFollowerThatStuttersMovesNothing) {
  const uint64_t before = moves();
  stutter(cluster.sequencer(cluster.leader() == &cluster.sequencer(0) ? 1 : 0), 4s);
  expect_calm_after_two_seconds();
  EXPECT_EQ(moves(), before);
}

TEST_P(SlowNodes, AStorageNodeThatStuttersLosesItsPrimariesUntilItIsWell) {
  const Node& slow = cluster.primary(0);
  stutter(slow, 6s);
  expect_calm_after_two_seconds();
  load.run_for(2s, 1);
  EXPECT_EQ(slow.host().metric("storage_primaries"), 1);
}

TEST_P(SlowNodes, AStorageNodeWithASlowNetworkLosesItsPrimaries) {
  cluster.primary(0).host().options.link.delay = 20ms;
  load.run_for(5s, 1);
  expect_calm_after_two_seconds();
}

TEST_P(SlowNodes, SlownessThatGoesWithTheLeadMovesItOnce) {
  const uint64_t before = moves();
  slow_down([&] { return cluster.leader(); }, 8s);
  EXPECT_EQ(moves() - before, 1);
}

TEST_P(SlowNodes, SlownessThatGoesWithAShardMovesItOnce) {
  const Epoch before = shard(0).epoch;
  slow_down([&] { return &cluster.primary(0); }, 8s);
  EXPECT_EQ(shard(0).epoch - before, 1);
}

// A loop can carry one shard, and not two. If it then lost both, the third would have three.
TEST_P(SlowNodes, ALoopThatAFailoverHasOverloadedShedsOnlyItsSurplus) {
  for (Host* host : cluster.hosts(Role::kStorage))
    host->options.cost_by_type = {{wire::ShardAppend::kType, 200us}, {wire::Fetch::kType, 200us}};
  const uint64_t before = moves();
  const Node& paused = cluster.primary(0);
  paused.pause();
  load.run_for(300ms, 10);
  paused.resume();
  load.run_for(3s, 10);
  EXPECT_EQ(moves() - before, 2);
  EXPECT_LT(load.unfinished(), 100);
}

TEST_P(SlowNodes, AStutterIsNoticedAmidNoise) {
  add_noise();
  const Node& leader = *cluster.leader();
  stutter(leader, 2s);
  EXPECT_NE(cluster.leader(), &leader);
  const Node& primary = cluster.primary(0);
  stutter(primary, 2s);
  EXPECT_NE(&cluster.primary(0), &primary);
}

TEST_P(SlowNodes, NoiseAndRareStallsMoveNothing) {
  const uint64_t before = moves();
  add_noise();
  Random random(1);
  for (int second = 0; second < 20; ++second) {
    const Node& node = cluster.nodes()[random.below(cluster.nodes().size())];
    node.pause();
    load.run_for(100ms, 1);
    node.resume();
    load.run_for(900ms, 1);
  }
  EXPECT_EQ(moves(), before);
}

// As when they share a core in a flood: at any moment one has just been heard, though all stall.
TEST_P(SlowNodes, NodesThatAllStallByTurnsKeepTheirPrimaries) {
  const std::vector<Node*> nodes = cluster.nodes(Role::kStorage);
  const auto take_turns = [&](const Node* left_out) {
    for (const Node* node : nodes) {
      if (node != left_out) node->resume();
      load.run_for(15ms, 1);
      node->pause();
    }
  };
  for (int round = 0; round < 10; ++round) take_turns(nullptr);
  const uint64_t before = moves();
  for (int round = 0; round < 30; ++round) take_turns(round % 10 == 0 ? nodes[round / 10] : nullptr);
  for (const Node* node : nodes) node->resume();
  EXPECT_EQ(moves(), before);
}

TEST_P(SlowNodes, ANodeThatJoinsAMomentLateIsNotSlow) {
  for (const Duration late : {500ms, 600ms, 700ms, 800ms, 900ms}) {
    SimCluster starting(large_cluster(2, GetParam()));
    starting.storage(0).pause();
    starting.run_until("a leader", [&] { return starting.leader() != nullptr; });
    starting.run_for(late);
    starting.storage(0).resume();
    starting.run_for(4s);
    EXPECT_EQ(starting.leader()->host().metric("shard_failovers_total"), 0) << late / 1ms;
  }
}

INSTANTIATE_TEST_SUITE_P(Relays, SlowNodes, testing::Values(0, 2));

struct ManyPrimaries : Story {
  ManyPrimaries() : Story({.shards = 60}) {}

  size_t primaries_on(const Node& node) {
    size_t count = 0;
    for (ShardId id = 0; id < 60; ++id) count += &cluster.primary(id) == &node ? 1 : 0;
    return count;
  }
};

TEST_F(ManyPrimaries, GoBackSoonToANodeThatHasRestarted) {
  const Node& node = cluster.storage(0);
  node.crash();
  cluster.run_for(300ms);
  ASSERT_EQ(primaries_on(node), 0U);
  node.boot();
  cluster.run_for(3s);
  EXPECT_GE(primaries_on(node), 19U);
}

struct MostRelaysSlow : Story, testing::WithParamInterface<uint64_t> {
  static constexpr size_t kRelays = 19;

  MostRelaysSlow() : Story({.seed = GetParam(), .engines = 4, .relays = kRelays}) {}
};

// The slow ones keep streaming, so no engine ever lacks a publisher.
TEST_P(MostRelaysSlow, EnginesFindTheOneThatIsNot) {
  cluster.run_for(3s);
  for (size_t i = 1; i < kRelays; ++i) cluster.relay(i).host().options.link.delay = 2s;
  const auto quick_reads = [&] {
    size_t quick = 0;
    for (size_t i = 0; i < 4; ++i) {
      const Time began = cluster.world().now();
      const bool ok = engine(i).call(Read{.tag = tag}, 12s).ok();
      quick += ok && cluster.world().now() - began < 3s ? 1 : 0;
    }
    return quick;
  };
  for (int round = 0; round < 8; ++round) {
    quick_reads();
    cluster.run_for(1s);
  }
  EXPECT_EQ(quick_reads(), 4U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MostRelaysSlow, testing::Range<uint64_t>(1, 7));

class WeakStorage : public Story {
 protected:
  static constexpr size_t kFunctions = 300;

  explicit WeakStorage(ShardId shards = 12) : Story(options(shards)) {
    for (Host* host : cluster.hosts(Role::kStorage)) set_cost(*host, 40us);
  }

  static ClusterOptions options(ShardId shards) {
    ClusterOptions options = large_cluster(6, 0);
    options.shards = shards;
    options.turn_requests = 3;
    return options;
  }
  static void set_cost(Host& host, Duration cost) {
    host.options.cost_by_type = {{wire::ShardAppend::kType, cost}, {wire::Fetch::kType, cost}};
  }
  uint64_t epochs() {
    uint64_t sum = 0;
    for (ShardId id = 0; id < cluster.state().shard_count(); ++id) sum += shard(id).epoch.value;
    return sum;
  }

  Load load{cluster};
};

// Its reports stay on time, since they don't wait behind the requests.
TEST_F(WeakStorage, ALoopThatCarriesFarLessThanItsPeersLosesItsPrimaries) {
  Host& weak = cluster.primary(0).host();
  set_cost(weak, 180us);
  const double with_primaries = load.measure_peak(700ms, kFunctions);
  load.measure_peak(1200ms, kFunctions);
  EXPECT_EQ(weak.metric("storage_primaries"), 0);
  EXPECT_GT(load.measure_peak(300ms, kFunctions), 1.2 * with_primaries);
}

TEST_F(WeakStorage, LoopsThatAreAllFullKeepTheirs) {
  for (Host* host : cluster.hosts(Role::kStorage)) set_cost(*host, 180us);
  const uint64_t first = epochs();
  load.measure_peak(3s, kFunctions);
  EXPECT_EQ(epochs(), first);
}

// Its followers have no requests, so nobody knows how strong they are.
struct IdleFollowers : WeakStorage {
  IdleFollowers() : WeakStorage(1) {
    for (Host* host : cluster.hosts(Role::kStorage)) set_cost(*host, 300us);
    cluster.run_for(3s);
  }
};

TEST_F(IdleFollowers, TakeOverFromAWeakPrimary) {
  const Node& weak = cluster.primary(0);
  const auto run_for = [&](Duration duration) {
    load.start(kFunctions - load.unfinished());
    cluster.run_for(duration);
  };
  for (int round = 0; round < 200; ++round) run_for(10ms);
  for (int round = 0; round < 150; ++round) {
    weak.pause();
    run_for(29ms);
    weak.resume();
    run_for(1ms);
  }
  EXPECT_NE(&cluster.primary(0), &weak);
  load.finish();
}

TEST_F(IdleFollowers, LeaveAPrimaryAloneThatIsOnlyFull) {
  const uint64_t first = epochs();
  load.measure_peak(6s, 2 * kFunctions);
  EXPECT_EQ(epochs(), first);
}

struct UnevenStorage : WeakStorage {
  UnevenStorage() : WeakStorage(48) {
    for (Host* host : cluster.hosts(Role::kStorage)) set_cost(*host, 300us);
    cluster.run_for(3s);
  }
};

// In a closed loop all callers gather at the slowest loop, however little slower it is.
TEST_F(UnevenStorage, TheSlowestOfNearlyEqualLoopsKeepsItsPrimaries) {
  Duration cost = 400us;
  for (Host* host : cluster.hosts(Role::kStorage)) set_cost(*host, cost += 15us);
  const uint64_t first = epochs();
  load.measure_peak(6s, 2 * kFunctions);
  EXPECT_EQ(epochs(), first);
}

TEST_F(UnevenStorage, AWeakLoopsPrimariesDoNotKeepComingBack) {
  Host& slowest = cluster.storage(0).host();
  set_cost(slowest, 3ms);
  load.run_for(12s, 1.6);
  const uint64_t settled = epochs();
  const Time since = cluster.world().now();
  load.run_for(6s, 1.6);
  load.finish();
  EXPECT_EQ(epochs(), settled);
  EXPECT_THAT(slowest.metric("storage_primaries"), testing::Lt(8));
  EXPECT_LT(load.p99(since), 100ms);
}

class BusyHosts : public Story {
 protected:
  BusyHosts() : Story(twelve_storage_nodes()) {}

  static ClusterOptions twelve_storage_nodes() {
    ClusterOptions options = large_cluster(2, 0);
    options.storage_nodes = 12;
    return options;
  }
  // Their hosts keep them waiting for over half of the time, but never for as long as an ordinary stall.
  void keep_waiting(const std::function<std::vector<const Node*>()>& choose, Duration duration) {
    for (const Time end = cluster.world().now() + duration; cluster.world().now() < end;) {
      for (const Node* node : choose()) {
        node->pause();
        load.run_for(13ms, 0.1);
        node->resume();
      }
      load.run_for(4ms, 0.1);
    }
    load.finish();
  }

  Load load{cluster};
};

TEST_F(BusyHosts, TheLeadGoesToTheSteadiestSequencerAndStays) {
  const Node* leader = cluster.leader();
  std::vector<const Node*> others{&cluster.sequencer(0), &cluster.sequencer(1), &cluster.sequencer(2)};
  std::erase(others, leader);
  const Term before = cluster.state().term();
  keep_waiting([&] { return std::vector{leader, others[0]}; }, 10s);
  EXPECT_EQ(cluster.leader(), others[1]);
  EXPECT_EQ(cluster.state().term() - before, 1);
}

TEST_F(BusyHosts, JitterThatGoesWithTheLeadMovesItOnceFromEach) {
  const Term before = cluster.state().term();
  const auto the_leader = [&] {
    cluster.run_until("a leader", [&] { return cluster.leader() != nullptr; });
    return std::vector<const Node*>{cluster.leader()};
  };
  keep_waiting(the_leader, 25s);
  EXPECT_LE(cluster.state().term() - before, 3);
}

}  // namespace
}  // namespace metalog::sim
