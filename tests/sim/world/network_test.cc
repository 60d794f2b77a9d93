#include <gmock/gmock.h>

#include <numeric>

#include "sim/world/world.h"

namespace metalog::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Note {
  static constexpr uint8_t kType = 200;
  int number = 0;
  std::string padding;
};

struct Pair {
  explicit Pair(uint64_t seed = 1) : world(seed) {
    b.on_receive = [this](Address, const Message& message) { got.push_back(message.as<Note>()->number); };
    a.on_lost = [this](Address peer) { lost.push_back(peer); };
  }

  // Two to a turn.
  void send_hundred() {
    for (int number = 0; number < 100; ++number) {
      a.send(b.address(), Note{number});
      if (number % 2 == 1) world.run_for(30us);
    }
    world.run_for(1s);
  }

  void send(int number, size_t padding_bytes = 0) {
    a.send(b.address(), Note{number, std::string(padding_bytes, 'x')});
    world.run_for(1s);
  }

  World world;
  Network& network = world.network();
  Host& a = world.add_host("a", address_of(Role::kStorage, "a"));
  Host& b = world.add_host("b", address_of(Role::kSequencer, "b"));
  std::vector<int> got;
  std::vector<Address> lost;
};

TEST(SimNetwork, AMachinesBudgetOfPacketsIsSharedByItsHostsAndKeepsTheirOrder) {
  Pair pair;
  Host& neighbour = pair.world.add_host("c", address_of(Role::kEngine, "c"), nullptr, {.beside = &pair.b});
  pair.b.options.link.packets_per_second = 1000;
  pair.network.options.window_packets = 50;
  for (int number = 0; number < 50; ++number) {
    pair.a.send(pair.b.address(), Note{number});
    pair.a.send(neighbour.address(), Note{});
    pair.world.run_for(100us);
  }
  pair.world.run_for(45ms);
  EXPECT_NEAR(static_cast<double>(pair.got.size()), 25, 1);
  neighbour.send(pair.b.address(), Note{-1});
  pair.world.run_for(100us);
  EXPECT_EQ(std::erase(pair.got, -1), 1);
  pair.world.run_for(1s);
  EXPECT_EQ(pair.got.size(), 50);
  EXPECT_TRUE(std::ranges::is_sorted(pair.got));

  pair.b.send(pair.a.address(), Note{});
  pair.world.run_for(1s);
  const std::vector<Usage> usage = pair.network.take_usage();
  EXPECT_EQ(usage[pair.a.index()].packets, 101);
  EXPECT_EQ(usage[pair.a.index()].peers, 2);
  EXPECT_EQ(usage[pair.b.index()].packets, 51);
  EXPECT_EQ(usage[pair.b.index()].peers, 1);
  EXPECT_EQ(pair.network.take_usage()[pair.a.index()].packets, 0);
}

TEST(SimNetwork, WritesBeyondAConnectionsWindowShareItsPackets) {
  Pair pair;
  pair.b.options.link.packets_per_second = 1000;
  for (int number = 0; number < 50; ++number) {
    pair.a.send(pair.b.address(), Note{number});
    pair.world.run_for(100us);
  }
  pair.world.run_for(11ms);
  EXPECT_EQ(pair.got.size(), 50);
}

TEST(SimNetwork, APacketThatItsSenderHoldsUpDelaysNoOtherAtTheReceiver) {
  Pair pair;
  Host& other = pair.world.add_host("c", address_of(Role::kStorage, "c"));
  pair.a.options.link.packets_per_second = 10;
  pair.b.options.link.packets_per_second = 1000;
  pair.a.send(pair.b.address(), Note{1});
  pair.world.run_for(1ms);
  other.send(pair.b.address(), Note{2});
  pair.world.run_for(2ms);
  EXPECT_THAT(pair.got, ElementsAre(2));
}

TEST(SimNetwork, LeftAloneItKeepsOrder) {
  Pair pair;
  pair.send_hundred();
  std::vector<int> all(100);
  std::iota(all.begin(), all.end(), 0);
  EXPECT_EQ(pair.got, all);
  EXPECT_EQ(pair.network.traffic(Role::kStorage, Role::kSequencer).messages, 100);
  EXPECT_EQ(pair.network.traffic(Role::kStorage, Role::kSequencer).packets, 50);
}

TEST(SimNetwork, ItLosesRepeatsAndReorders) {
  Pair lossy;
  Pair repeating;
  Pair late;
  lossy.network.options.loss = repeating.network.options.duplication = late.network.options.lateness = 0.2;
  for (Pair* pair : {&lossy, &repeating, &late}) pair->send_hundred();
  EXPECT_LT(lossy.got.size(), 90);
  EXPECT_GT(repeating.got.size(), 110);
  EXPECT_EQ(late.got.size(), 100);
  EXPECT_FALSE(std::ranges::is_sorted(late.got));
}

TEST(SimNetwork, ASeedReplaysItsRun) {
  const auto run = [](uint64_t seed) {
    Pair pair(seed);
    pair.network.options.lateness = 0.2;
    pair.send_hundred();
    return std::pair(pair.got, pair.world.digest());
  };
  EXPECT_EQ(run(5), run(5));
  EXPECT_NE(run(5), run(6));
}

TEST(SimNetwork, ABlockWorksOneWay) {
  Pair pair;
  pair.network.block(pair.b, pair.a);
  pair.send(1);
  pair.network.block(pair.a, pair.b);
  pair.send(2);
  pair.network.heal();
  pair.send(3);
  EXPECT_THAT(pair.got, ElementsAre(1, 3));
}

TEST(SimNetwork, HeldMessagesComeLate) {
  Pair pair;
  pair.network.add_filter([](const Host&, const Host&, const Message& message) {
    return message.as<Note>()->number == 1 ? Treatment::kHold : Treatment::kDeliver;
  });
  pair.send(1);
  pair.send(2);
  pair.network.release_held();
  pair.send(3);
  EXPECT_THAT(pair.got, ElementsAre(2, 1, 3));
}

TEST(SimNetwork, APausedPeerBuildsABoundedBacklog) {
  Pair pair;
  pair.network.options.max_backlog_bytes = kMiB;
  pair.b.pause();
  pair.send(1, 2 * kMiB);
  pair.send(2);
  EXPECT_GT(pair.a.env().backlog_bytes(pair.b.address()), kMiB);
  pair.b.resume();
  pair.world.run_for(1s);
  EXPECT_EQ(pair.a.env().backlog_bytes(pair.b.address()), 0);
  EXPECT_THAT(pair.got, ElementsAre(1));
}

TEST(SimNetwork, ACrashIsNoticedAndAPowerLossIsNot) {
  Pair crashed;
  Pair dark;
  crashed.send(1);
  dark.send(1);
  crashed.b.crash();
  dark.b.power_loss();
  crashed.world.run_for(1s);
  dark.send(2);
  EXPECT_THAT(crashed.lost, ElementsAre(crashed.b.address()));
  EXPECT_THAT(dark.lost, IsEmpty());
}

TEST(SimNetwork, AStrangerMustBeIntroduced) {
  Pair pair;
  pair.network.options.needs_introductions = true;
  pair.send(1);
  pair.a.env().introduce({.name = "b", .role = Role::kSequencer});
  pair.send(2);
  EXPECT_THAT(pair.got, ElementsAre(2));
}

TEST(SimHost, AFastClockBringsTimersForward) {
  Pair pair;
  pair.a.set_clock_rate(2);
  const Time due = pair.a.env().now + 1s;
  Env& env = pair.a.env();
  bool rang = false;
  pair.a.on_poll = [&] { return (rang = env.now >= due) ? kNever : due; };
  pair.world.run_for(499ms);
  EXPECT_FALSE(rang);
  pair.world.run_for(2ms);
  EXPECT_TRUE(rang);
}

// Says hello in its first turn, and then quits as it is told.
class Quitter final : public Actor {
 public:
  Quitter(Env& env, Address peer, void (Env::*quit)(const std::string&))
      : env_(env), peer_(peer), quit_(quit) {}

  void receive(Address /*from*/, const Message& /*message*/) override {}
  void describe(Health& /*health*/) const override {}
  Time poll() override {
    env_.send(peer_, Note{});
    (env_.*quit_)("enough");
    return kNever;
  }

 private:
  Env& env_;
  Address peer_;
  void (Env::*quit_)(const std::string&);
};

TEST(SimHost, RebootAndHaltDropTheTurnsMessages) {
  Pair pair;
  const auto add = [&](const char* name, void (Env::*quit)(const std::string&)) -> Host& {
    return pair.world.add_host(name, address_of(Role::kStorage, name), [&pair, quit](Env& env) {
      return std::make_unique<Quitter>(env, pair.b.address(), quit);
    });
  };
  Host& rebooting = add("rebooting", &Env::reboot);
  Host& halting = add("halting", &Env::halt);
  pair.world.run_for(25ms);
  EXPECT_EQ(rebooting.boots(), 3);
  EXPECT_EQ(halting.boots(), 1);
  EXPECT_EQ(halting.halt_reason(), "enough");
  EXPECT_THAT(pair.got, IsEmpty());
}

}  // namespace
}  // namespace metalog::sim
