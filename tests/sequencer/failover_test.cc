// When primaries are replaced, and when they are not.
#include "sequencer/rig.h"
#include "server/sequencer/health/seekers.h"

namespace metalog::test {
namespace {

struct Loaded : Rig {
  explicit Loaded(const RigOptions& options = {}) : Rig(options) {
    load();
    world.run_for(100ms);
  }

  size_t primaries_on(const Host& store) const {
    size_t count = 0;
    for (ShardId shard = 0; shard < state().shard_count(); ++shard)
      count += state().shard(shard).primary == store.address();
    return count;
  }
};

void cut_from_other_stores(Rig& rig, Host& store) {
  for (const Host* other : rig.stores) rig.world.network().block(store, *other);
}

TEST(LostPrimary, IsReplacedInTimeAndNoOtherIs) {
  const std::vector<std::function<void(Rig&, Host&)>> faults = {[](Rig&, Host& store) { store.crash(); },
                                                                [](Rig&, Host& store) { store.power_loss(); },
                                                                [](Rig&, Host& store) { store.pause(); },
                                                                [](Rig&, Host& store) { restart(store); },
                                                                cut_from_other_stores,
                                                                [](Rig& rig, Host& store) {
                                                                  for (const Host* other : rig.world.hosts())
                                                                    rig.world.network().block(*other, store);
                                                                }};
  for (uint64_t seed = 0; seed < 36; ++seed) {
    Loaded rig({.seed = seed, .shards = 6});
    Host& store = rig.primary(0);
    const uint64_t epochs = rig.epochs();
    faults[seed % faults.size()](rig, store);
    EXPECT_TRUE(rig.orders_within(200ms)) << seed;
    rig.world.run_for(1s);
    EXPECT_EQ(rig.primaries_on(store), 0) << seed;
    EXPECT_EQ(rig.epochs(), epochs + 2) << seed;
  }
}

TEST(LostPrimary, IsNoticedSoonerByItsBrokenConnection) {
  Loaded rig;
  rig.primary(0).crash();
  EXPECT_TRUE(rig.orders_within(70ms));
}

TEST(LostPrimary, AndTheLeaderTogether) {
  Loaded rig;
  rig.primary(0).power_loss();
  rig.leader().power_loss();
  EXPECT_TRUE(rig.orders_within(400ms));
}

TEST(LostPrimary, TwoAtOnceWithFOfTwo) {
  Loaded rig({.sequencers = 5, .stores = 5, .shards = 5, .f = 2});
  rig.stores[0]->power_loss();
  rig.stores[1]->power_loss();
  EXPECT_TRUE(rig.orders_within(200ms));
  rig.stores[2]->power_loss();
  EXPECT_FALSE(rig.orders_within(1s));
}

TEST(SlowPrimary, IsReplacedThoughItsReportsKeepComing) {
  Loaded rig;
  Host& store = rig.primary(0);
  rig.world.network().add_filter([&](const Host&, const Host& to, const Message&) {
    return &to == &store ? sim::Treatment::kHold : sim::Treatment::kDeliver;
  });
  rig.world.run_for(200ms);
  EXPECT_EQ(rig.primaries_on(store), 0);
}

TEST(SlowPrimary, IsReplacedThoughFollowersHideItsHungDisk) {
  Loaded rig;
  Host& store = rig.primary(0);
  rig.knobs(store).sync = 1h;
  rig.world.run_for(240ms);
  EXPECT_EQ(rig.primaries_on(store), 0);
  rig.world.run_for(10s);
  EXPECT_EQ(rig.primaries_on(store), 0);
}

TEST(LeavingPrimary, IsReplacedBeforeItStops) {
  Loaded rig;
  Host& store = rig.primary(0);
  store.stop();
  rig.world.run_for(30ms);
  EXPECT_FALSE(store.up());
  EXPECT_EQ(rig.primaries_on(store), 0);
}

TEST(DamagedPrimary, IsReplacedOnlyByASoundReplica) {
  Loaded rig;
  const uint64_t epochs = rig.epochs();
  for (const Host* store : rig.stores) rig.knobs(*store).damaged = true;
  rig.world.run_for(50ms);
  const uint64_t settled = rig.epochs();
  rig.world.run_for(1s);
  EXPECT_EQ(rig.epochs(), settled);
  rig.knobs(*rig.stores[1]).damaged = false;
  rig.world.run_for(50ms);
  EXPECT_EQ(rig.primaries_on(*rig.stores[1]), 3);
  EXPECT_GT(rig.epochs(), epochs);
}

TEST(FullDisk, LosesItsPrimariesUnlessTooFewReplicasHaveRoom) {
  Loaded rig;
  rig.knobs(*rig.stores[0]).disk_full = true;
  EXPECT_TRUE(rig.orders_within(50ms));
  EXPECT_EQ(rig.primaries_on(*rig.stores[0]), 0);
  rig.knobs(*rig.stores[1]).disk_full = true;
  rig.world.run_for(100ms);
  EXPECT_EQ(rig.primaries_on(*rig.stores[2]), 0);
}

TEST(NoNeedlessFailover, WithSlowDisksOrASlowFollower) {
  Loaded rig({.shards = 1});
  const uint64_t epochs = rig.epochs();
  for (const Host* store : rig.stores) rig.knobs(*store).sync = 600ms;
  rig.world.run_for(3s);
  for (const Host* store : rig.stores) rig.knobs(*store).sync = 1ms;
  rig.host(rig.state().shard(0).replicas[1]).pause();
  rig.world.run_for(3s);
  EXPECT_EQ(rig.epochs(), epochs);
}

TEST(NoNeedlessFailover, OnAnOversubscribedMachine) {
  Loaded rig({.shards = 6});
  const uint64_t epochs = rig.epochs();
  const double term = rig.leader().metric("sequencer_term");
  for (Host* host : rig.world.hosts()) host->options.max_turn_delay = 40ms;
  rig.world.run_for(60s);
  EXPECT_EQ(rig.epochs(), epochs);
  EXPECT_EQ(rig.leader().metric("sequencer_term"), term);
}

// An overload moves with the primaries.
TEST(LoopsThatFallBehindInTurn, NeverLeaveOneWithAllThePrimaries) {
  Loaded rig({.shards = 6});
  size_t most = 0;
  for (Host* store : rig.stores) {
    for (int i = 0; i < 60; ++i) {
      store->options.link.delay = i * 5ms;  // Its queue grows, but it is never silent.
      rig.world.run_for(10ms);
      for (const Host* any : rig.stores) most = std::max(most, rig.primaries_on(*any));
    }
    store->options.link.delay = {};
  }
  EXPECT_EQ(most, 3);
}

// Each then looks dead for a moment, and is on probation when the next does. So one may get all for a while.
TEST(LoopsThatFallBehindInTurn, EachAtOnceStopNoShardAndGetTheirPrimariesBack) {
  Loaded rig({.shards = 6});
  for (Host* store : rig.stores) {
    store->options.link.delay = 200ms;
    rig.world.run_for(300ms);
    const State before = rig.state();
    rig.world.run_for(300ms);
    for (ShardId shard = 0; shard < 6; ++shard)
      EXPECT_GT(rig.state().shard(shard).ordered.length, before.shard(shard).ordered.length);
    store->options.link.delay = {};
  }
  const auto has_two = [&](const Host* store) { return rig.primaries_on(*store) == 2; };
  EXPECT_TRUE(rig.world.run_until([&] { return std::ranges::all_of(rig.stores, has_two); }, 30s));
}

TEST(NoNeedlessFailover, WhileAWholeShardIsPaused) {
  Loaded rig({.stores = 6, .shards = 2});
  const uint64_t epochs = rig.epochs();
  for (const Address replica : rig.state().shard(0).replicas) rig.host(replica).pause();
  for (int i = 0; i < 200; ++i) {
    const Offset length = rig.state().shard(1).ordered.length;
    rig.world.run_for(10ms);
    EXPECT_GT(rig.state().shard(1).ordered.length, length);
  }
  EXPECT_EQ(rig.epochs(), epochs);
}

TEST(NoNeedlessFailover, WhenFollowersComeBackAfterAnOutage) {
  Loaded rig({.shards = 1});
  const uint64_t epochs = rig.epochs();
  Host& primary = rig.primary(0);
  for (Host* store : rig.stores) {
    if (store != &primary) store->crash();
  }
  rig.world.run_for(1s);
  rig.load(0ms);
  for (Host* store : rig.stores) store->boot();
  rig.world.run_for(100ms);
  rig.load();
  EXPECT_TRUE(rig.orders_within(50ms));
  EXPECT_EQ(rig.epochs(), epochs);
}

TEST(Rule13DoublingTimeouts, LetASlowNetworkBetweenReplicasMakeProgress) {
  Loaded rig({.shards = 1});
  // Every epoch's first entries take 700 ms to reach the followers.
  Epoch epoch;
  Time began;
  rig.world.network().add_filter([&](const Host& from, const Host& to, const Message&) {
    if (std::exchange(epoch, rig.state().shard(0).epoch) != epoch) began = rig.world.now();
    const bool between = role_of(from.address()) == Role::kStorage && role_of(to.address()) == Role::kStorage;
    return between && rig.world.now() - began < 700ms ? sim::Treatment::kDrop : sim::Treatment::kDeliver;
  });
  EXPECT_TRUE(rig.orders_within(3s));
  EXPECT_EQ(rig.state().shard(0).epoch, Epoch(4));
}

TEST(Primaries, SpreadAgainOneAtATimeAfterAFailure) {
  Loaded rig({.shards = 12});
  for (const Host* store : rig.stores) EXPECT_EQ(rig.primaries_on(*store), 4);
  restart(*rig.stores[0]);
  rig.world.run_for(1s);
  EXPECT_EQ(rig.primaries_on(*rig.stores[0]), 0);
  for (int i = 0; i < 100; ++i) {
    const uint64_t epochs = rig.epochs();
    rig.world.run_for(50ms);
    EXPECT_LE(rig.epochs(), epochs + 1);
  }
  for (const Host* store : rig.stores) EXPECT_EQ(rig.primaries_on(*store), 4);
}

TEST(LeaderThatStorageCannotReach, PassesTheLeadOn) {
  Loaded rig;
  rig.world.network().partition({&rig.leader()}, rig.stores);
  EXPECT_TRUE(rig.orders_within(1500ms));
}

TEST(LeaderThatStorageCannotReach, PassesTheLeadToEachOfTheOthersInTurn) {
  for (size_t reachable = 0; reachable < 3; ++reachable) {
    Loaded rig;
    // Loops that hear the leader ask no one for another, so nothing tells it who would do better. The
    // fake ones renew their subscriptions so often that they can pass for seekers.
    rig.world.network().add_filter([&](const Host&, const Host& to, const Message& message) {
      const bool lost = message.type == wire::Report::kType && &to != rig.sequencers[reachable];
      return lost || message.type == Seekers::kType ? sim::Treatment::kDrop : sim::Treatment::kDeliver;
    });
    EXPECT_TRUE(rig.orders_within(3s)) << reachable;
  }
}

TEST(MostShardsDown, TheLeadMovesLessAndLessOften) {
  Loaded rig;
  rig.stores[0]->power_loss();
  rig.stores[1]->power_loss();
  rig.world.run_for(30s);
  const Term term = rig.state().term();
  rig.world.run_for(40s);
  EXPECT_LE(rig.state().term() - term, 5);
}

}  // namespace
}  // namespace metalog::test
