// Loops that exchange frames over a simulated network with a fixed delay.
#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace metalog {
namespace {

struct Ping {
  static constexpr uint8_t kType = 200;
  bool wants_answer = false;
};

class Talker final : public Actor {
 public:
  explicit Talker(Env& env) : env_(env) {}

  void receive(Address from, const Message& message) override {
    if (message.as<Ping>()->wants_answer) env_.send(from, Ping{});
    arrived_at = env_.now;
    ++arrived;
  }
  Time poll() override { return kNever; }
  void describe(Health& /*health*/) const override {}

  Time arrived_at;
  size_t arrived = 0;

 private:
  Env& env_;
};

class FramesTest : public testing::Test {
 protected:
  static constexpr Duration kRoundTrip = 2ms;

  FramesTest() { world.network().options.min_delay = world.network().options.max_delay = kRoundTrip / 2; }

  sim::Host& add(Role role) {
    ++hosts_;
    return world.add_host(text("host", hosts_), make_address(role, hosts_),
                          [](Env& env) { return std::make_unique<Talker>(env); });
  }
  static const Talker& talker(sim::Host& host) { return static_cast<Talker&>(*host.actor()); }
  uint64_t frames(Role from, Role to) { return world.network().traffic(from, to).packets; }

  // Returns the frames that a relay sent in each round trip, once that had been measured.
  double keep_asking(size_t relay_count, const std::function<void(sim::Host& relay)>& meanwhile = {}) {
    constexpr int kRoundTrips = 50;
    std::vector<sim::Host*> relays;
    while (relays.size() < relay_count) relays.push_back(&add(Role::kRelay));
    uint64_t before = 0;
    for (int half = 0; half < 2; ++half) {
      before = frames(Role::kRelay, Role::kStorage);
      answers_before = frames(Role::kStorage, Role::kRelay);
      for (Duration left = kRoundTrips * kRoundTrip; left > 0s; left -= 100us) {
        for (sim::Host* relay : relays) relay->send(storage.address(), Ping{true});
        if (meanwhile) meanwhile(*relays[0]);
        world.run_for(100us);
      }
    }
    return static_cast<double>(frames(Role::kRelay, Role::kStorage) - before) / kRoundTrips /
           static_cast<double>(relay_count);
  }

  sim::World world{1};
  uint64_t answers_before = 0;

 private:
  uint64_t hosts_ = 0;

 protected:
  sim::Host& storage = add(Role::kStorage);
};

TEST_F(FramesTest, OneWhoWaitsForEachAnswerWaitsForNoFrame) {
  sim::Host& relay = add(Role::kRelay);
  for (size_t asked = 1; asked <= 200; ++asked) {
    const Time began = world.now();
    relay.send(storage.address(), Ping{true});
    ASSERT_TRUE(world.run_until([&] { return talker(relay).arrived == asked; }));
    ASSERT_LT(world.now() - began, kRoundTrip + 100us);
  }
}

TEST_F(FramesTest, ABusyConnectionHasAFewFramesInFlightAndLosesNoMessage) {
  EXPECT_NEAR(keep_asking(1), Tuning().frames_per_peer, 0.5);
  world.run_for(10ms);
  EXPECT_EQ(talker(storage).arrived, 2000);
}

TEST_F(FramesTest, ManyPeersShareWhatTheirReceiverTakes) {
  constexpr size_t kRelays = 96;
  const double each = keep_asking(kRelays);
  // The time that is counted may take in one more frame of each.
  EXPECT_LT((each - 1.0 / 50) * kRelays, Tuning().frames_per_role);
  EXPECT_GT(each * kRelays, Tuning().frames_per_role * 0.7);
}

class FramesInACrowd : public FramesTest, public testing::WithParamInterface<bool> {};

// They all begin at once, with 25 times the frames that it can take. It answers them, or says nothing.
TEST_P(FramesInACrowd, AMachineThatIsShortOfPacketsDoesNotDrown) {
  constexpr size_t kRelays = 200;
  constexpr size_t kRounds = 1500;
  storage.options.link.packets_per_second = 4000;
  std::vector<sim::Host*> relays;
  while (relays.size() < kRelays) relays.push_back(&add(Role::kRelay));
  for (size_t i = 0; i < kRounds; ++i) {
    for (sim::Host* relay : relays) relay->send(storage.address(), Ping{GetParam()});
    world.run_for(2ms);
  }
  world.run_for(300ms);
  EXPECT_EQ(talker(storage).arrived, kRounds * kRelays);
}

INSTANTIATE_TEST_SUITE_P(Answered, FramesInACrowd, testing::Bool());

TEST_F(FramesTest, OneFarPeerTakesNoFramesFromTheOthersAndWaitsNoLongerForThem) {
  sim::Host& far = add(Role::kRelay);
  far.options.link.delay = 20ms;
  constexpr size_t kRelays = 72;
  const double all =
      kRelays * keep_asking(kRelays, [&](sim::Host& /*relay*/) { far.send(storage.address(), Ping{true}); });
  EXPECT_GT(all, Tuning().frames_per_role * 0.7);
  EXPECT_LT(far.env().frames.ready_at(storage.address()) - far.env().now, 20ms);
}

TEST_F(FramesTest, PeersThatWentDeafAfterALateFrameSlowNoOther) {
  sim::Host& hearing = add(Role::kRelay);
  const std::vector<sim::Host*> deaf{&add(Role::kRelay), &add(Role::kRelay)};
  for (sim::Host* relay : deaf) relay->pause(), storage.send(relay->address(), Ping{});
  world.run_for(2s);
  for (sim::Host* relay : deaf) relay->resume(), world.network().block(storage, *relay);
  for (int round = 0; round < 300; ++round) {
    for (sim::Host* relay : {deaf[0], deaf[1], &hearing}) {
      relay->send(storage.address(), Ping{true});
      world.run_for(3ms);
    }
  }
  EXPECT_LT(hearing.env().frames.timeout(storage.address()), 3 * kRoundTrip);
}

TEST_F(FramesTest, ATimeoutOutlastsTheSlowestAnswerAndDoubles) {
  sim::Host& relay = add(Role::kRelay);
  const Frames& frames = relay.env().frames;
  EXPECT_EQ(frames.timeout(storage.address(), 1), 2 * Tuning().least_timeout);
  EXPECT_EQ(frames.timeout(storage.address(), 20), Tuning().longest_timeout);
  storage.options.link.delay = 200ms;
  for (int i = 0; i < 10'000; ++i) {
    relay.send(storage.address(), Ping{true});
    world.run_for(1ms);
  }
  EXPECT_GT(frames.timeout(storage.address()), 500ms);
}

TEST_F(FramesTest, AFalseTrailerDelaysAConnectionOnlyUntilTheNext) {
  sim::Host& relay = add(Role::kRelay);
  const std::string trailer = encoded(wire::FrameTrailer{.gap_us = UINT32_MAX});
  ASSERT_TRUE(
      relay.env().frames.take(storage.address(), {wire::FrameTrailer::kType, trailer}, relay.env().now));
  for (int i = 0; i < 10; ++i) {
    relay.send(storage.address(), Ping{true});
    world.run_for(100us);
  }
  world.run_for(3 * kRoundTrip);
  EXPECT_EQ(talker(relay).arrived, 10);
}

TEST_F(FramesTest, ManyPeersWithLittleToSayTakeFewFramesFromABusyOne) {
  std::vector<sim::Host*> quiet;
  while (quiet.size() < 20) quiet.push_back(&add(Role::kRelay));
  size_t turn = 0;
  const double all = keep_asking(1, [&](sim::Host& relay) {
    for (int more = 0; more < 9; ++more) relay.send(storage.address(), Ping{true});
    quiet[turn++ % quiet.size()]->send(storage.address(), Ping{true});
  });
  // Each of the quiet ones speaks once in a round trip.
  EXPECT_NEAR(all - static_cast<double>(quiet.size()), Tuning().frames_per_peer, 0.5);
}

TEST_F(FramesTest, WhatIsSentUnaskedRidesWithTheAnswers) {
  const double asked = 50 * keep_asking(1, [&](sim::Host& relay) { storage.send(relay.address(), Ping{}); });
  EXPECT_LT(static_cast<double>(frames(Role::kStorage, Role::kRelay) - answers_before), asked * 1.1);
}

TEST_F(FramesTest, WhatIsSentUnaskedLeavesByItselfOnceNobodyAsks) {
  Address relay{};
  keep_asking(1, [&](sim::Host& asker) { relay = asker.address(); });
  world.run_for(2 * kRoundTrip);
  const uint64_t before = frames(Role::kStorage, Role::kRelay);
  storage.send(relay, Ping{});
  world.run_for(100us);
  EXPECT_EQ(frames(Role::kStorage, Role::kRelay), before + 1);
}

TEST_F(FramesTest, APauseOfThePeerDoesNotLengthenTheGapsAfterIt) {
  Time pause_at = world.now() + 20ms;
  const double each = keep_asking(1, [&](sim::Host& /*relay*/) {
    const Duration since = world.now() - pause_at;
    since >= 0s && since < 60ms ? storage.pause() : storage.resume();
  });
  EXPECT_GT(each, Tuning().frames_per_peer * 0.7);
}

TEST(Pauses, ALongRoundTripEndsThemOnANetworkAndLengthensThemOnOneMachine) {
  const Tuning tuning;
  const Address peer = make_address(Role::kStorage, 2);
  Frames frames(make_address(Role::kEngine, 1), tuning);
  Time now = Time() + 1s;
  const auto hear = [&](Duration round_trip) {
    for (int turn = 0; turn < 500; ++turn) {
      now += 1ms;
      const std::string trailer =
          encoded(wire::FrameTrailer{wire::Timestamp::of(now), wire::Timestamp::of(now - round_trip)});
      for (int i = 0; i < 2000; ++i) EXPECT_FALSE(frames.take(peer, {Ping::kType, {}}, now));
      EXPECT_TRUE(frames.take(peer, {wire::FrameTrailer::kType, trailer}, now));
      frames.pause(now);
    }
  };
  hear(200us);
  EXPECT_EQ(frames.pause(now, false).until, now + tuning.longest_period);
  EXPECT_EQ(frames.pause(now, true).until, now + tuning.longest_period);
  hear(5ms);
  EXPECT_EQ(frames.pause(now, false).until, now);
  EXPECT_EQ(frames.pause(now, true).until, now + tuning.longest_period * 3 / 2);
  // Once the queues are gone, the round trip is at most both ends' pauses.
  hear(50ms);
  for (int i = 0; i < 15; ++i) hear(2 * (frames.pause(now, true).until - now));
  EXPECT_EQ(frames.pause(now, true).until, now + tuning.longest_period);
}

// A relay that is busy with storage, and engines on its machine that have something to send all the time.
class FramesInARack : public FramesTest {
 protected:
  static constexpr int kRoundTrips = 20;

  FramesInARack() {
    while (engines.size() < 36) engines.emplace_back(&add(Role::kEngine))->options.beside = &relay;
    keep_busy();
  }

  void keep_busy() {
    for (Duration left = kRoundTrips * kRoundTrip; left > 0s; left -= 50us) {
      relay.send(storage.address(), Ping{true});
      for (sim::Host* engine : engines) engine->send(relay.address(), Ping{true});
      world.run_for(50us);
    }
  }

  sim::Host& relay = add(Role::kRelay);
  std::vector<sim::Host*> engines;
};

TEST_F(FramesInARack, EnginesTakeATurnOnlyForEachOfTheirRelaysFrames) {
  const uint64_t frames_before = frames(Role::kRelay, Role::kEngine);
  const uint64_t turns_before = world.turns(Role::kEngine);
  keep_busy();
  const auto each = [&](uint64_t count) { return static_cast<double>(count) / kRoundTrips / 36; };
  EXPECT_NEAR(each(frames(Role::kRelay, Role::kEngine) - frames_before), Tuning().frames_per_peer, 1);
  EXPECT_NEAR(each(world.turns(Role::kEngine) - turns_before), Tuning().frames_per_peer, 1);
  world.run_for(2 * kRoundTrip);
  EXPECT_EQ(talker(*engines[0]).arrived, 2 * kRoundTrips * (kRoundTrip / 50us));
}

TEST_F(FramesInARack, AnEngineWhoseRelayHasBecomeSlowAndThenStoppedHearsOthersSoon) {
  storage.options.link.delay = 30ms;
  for (int i = 0; i < 10; ++i) keep_busy();
  relay.pause();
  world.run_for(100us);
  const size_t before = talker(*engines[0]).arrived;
  add(Role::kRelay).send(engines[0]->address(), Ping{});
  world.run_for(kRoundTrip / 2 + Tuning().longest_step + 100us);
  EXPECT_EQ(talker(*engines[0]).arrived, before + 1);
}

}  // namespace
}  // namespace metalog
