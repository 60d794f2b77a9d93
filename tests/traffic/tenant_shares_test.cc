// What each tenant is owed, and whom a congested loop blames.
#include "common/actor/tenant_shares.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace metalog {
namespace {

struct Sender {
  uint64_t tenant = 0;
  uint64_t engine = 0;
  size_t weight = 1;
};

struct Loop {
  sim::World world{1};
  Env& env = world.add_host("relay", make_address(Role::kRelay, 1)).env();
  TenantShares& shares = *env.shares;
};

// For each sender, the share of its requests that are marked, in percent.
std::vector<size_t> marks_of(const std::vector<Sender>& senders) {
  std::vector<size_t> lots;
  for (size_t i = 0; i < senders.size(); ++i) lots.insert(lots.end(), senders[i].weight, i);
  std::vector<size_t> sent(senders.size());
  std::vector<size_t> marked(senders.size());
  Loop loop;
  Random random(1);
  Time& now = loop.env.now;
  for (const Time began = now; now < began + 4s; now += 5us) {
    const size_t i = lots[random.below(lots.size())];
    const TenantId tenant{senders[i].tenant};
    loop.shares.count(tenant, kRequestCost);
    const bool is_blamed = loop.shares.blames(tenant, Address{senders[i].engine}, kRequestCost);
    if (now < began + 200ms) continue;  // It must have seen them all.
    ++sent[i];
    marked[i] += is_blamed ? 1 : 0;
  }
  for (size_t i = 0; i < senders.size(); ++i) marked[i] = 100 * marked[i] / sent[i];
  return marked;
}

TEST(TenantShares, ManySmallTenantsBringNoBlameOnAMiddlingOne) {
  std::vector<Sender> senders{{.tenant = 0, .weight = 500}, {.tenant = 1, .weight = 100}};
  while (senders.size() < 100) senders.push_back({senders.size()});
  const std::vector<size_t> marks = marks_of(senders);
  EXPECT_GE(marks[0], 99);
  EXPECT_EQ(*std::max_element(marks.begin() + 1, marks.end()), 0);
}

TEST(TenantShares, OfTwoRivalsTheOneThatGetsAThirdLessIsSpared) {
  const std::vector<size_t> marks = marks_of({{1, 1, 3}, {2, 2, 2}});
  EXPECT_GE(marks[0], 99);
  EXPECT_LE(marks[1], 5);
}

TEST(TenantShares, EqualTenantsAreAllMarkedOftenEnoughToSlowDown) {
  std::vector<Sender> senders;
  while (senders.size() < 200) senders.push_back({senders.size()});
  EXPECT_GE(std::ranges::min(marks_of(senders)), 80);
}

TEST(TenantShares, ATenantIsJudgedByAllItsEnginesAndItsQuietEngineIsSpared) {
  const std::vector<size_t> marks = marks_of({{1, 1, 10}, {1, 2, 10}, {1, 3, 10}, {1, 4, 2}, {2, 5, 12}});
  EXPECT_GE(marks[0], 99);
  EXPECT_EQ(marks[3], 0);
  EXPECT_EQ(marks[4], 0);
}

TEST(TenantShares, AWaitForACoreMarksOnlyARiser) {
  Loop loop;
  Env& env = loop.env;
  for (int i = 0; i < 500; ++i, env.now += 10ms) loop.shares.count({}, kRequestCost);
  const auto marks_after_turns = [&](Duration used) {
    for (int i = 0; i < 3; ++i, env.now += 30ms) env.end_turn(env.now, env.now + 30ms, used, true, kNever);
    return loop.shares.marks({}, Address{1}, kRequestCost, env.tuning.tolerable_queue);
  };
  EXPECT_FALSE(marks_after_turns(2ms));
  EXPECT_TRUE(marks_after_turns(20ms));
  EXPECT_FALSE(marks_after_turns(2ms));
  loop.shares.count(TenantId{1}, 100 * kRequestCost);
  env.now += 50ms;
  EXPECT_TRUE(loop.shares.marks(TenantId{1}, Address{1}, kRequestCost, env.tuning.tolerable_queue));
}

class Weights : public testing::Test, protected Loop {
 protected:
  static constexpr TenantId kSteady{0};

  // The newcomers are held back, and each has a number from 1 on.
  void run(Duration duration, size_t steady_requests, size_t newcomers = 0, size_t requests_each = 0) {
    for (const Time end = env.now + duration; env.now < end; env.now += 10ms) {
      shares.count(kSteady, steady_requests * kRequestCost);
      for (uint64_t id = 1; id <= newcomers; ++id) {
        shares.count(TenantId{id}, requests_each * kRequestCost);
        shares.note_marked(TenantId{id}, requests_each * kRequestCost / 2);
      }
    }
  }
};

TEST_F(Weights, AFloodGetsAnEighthHoweverLongItLasts) {
  run(10s, 60);
  for (int minutes = 0; minutes < 10; ++minutes) {
    run(1min, 60, 1, 40);
    EXPECT_GE(shares.weight(kSteady), 0.55);
    EXPECT_EQ(shares.weight(TenantId{1}), 0.125);
    EXPECT_FALSE(shares.is_heavy(kSteady));
    EXPECT_TRUE(shares.is_heavy(TenantId{1}));
  }
}

TEST_F(Weights, TwelveFloodersGetNoMoreThanOne) {
  run(10s, 40);
  run(10s, 40, 12, 5);
  EXPECT_GE(shares.weight(kSteady), 0.4);
  EXPECT_NEAR(12 * shares.weight(TenantId{1}), 0.125, 0.01);
}

TEST_F(Weights, NeitherATakeoverNorAFloodsEndMakesARiser) {
  run(20s, 10);
  run(3s, 30);
  EXPECT_FALSE(shares.is_riser(kSteady));
  run(1s, 30, 1, 200);
  EXPECT_TRUE(shares.is_riser(TenantId{1}));
  run(1min, 30, 1, 200);
  run(1s, 30, 1, 1);
  EXPECT_FALSE(shares.is_riser(kSteady));
}

TEST_F(Weights, ASmallTenantIsNotBlamedBesideOneThatHasGrownSlowly) {
  for (size_t step = 0; step < 20'000; ++step, run(10ms, 20))
    shares.count(TenantId{1}, std::min<size_t>(step / 100, 80) * kRequestCost);
  EXPECT_TRUE(shares.is_heavy(TenantId{1}));
  EXPECT_FALSE(shares.is_heavy(kSteady));
}

// After a restart the largest has a backlog, and would otherwise be held back like a flood.
TEST_F(Weights, NobodyIsARiserOnANewLoop) {
  run(100ms, 70, 1, 30);
  for (size_t requests = 70; requests < 140; ++requests) {
    run(50ms, requests, 1, 30);
    EXPECT_FALSE(shares.is_riser(kSteady) || shares.is_riser(TenantId{1}));
  }
}

TEST_F(Weights, ATenantThatTakesAnothersPlaceIsNoRiser) {
  run(20s, 100);
  run(500ms, 0, 1, 60);
  EXPECT_FALSE(shares.is_riser(TenantId{1}));
  run(200ms, 10, 1, 60);
  EXPECT_TRUE(shares.is_riser(TenantId{1})) << "but it is beside one that it may be starving";
}

TEST_F(Weights, ATenantThatWasMarkedFromItsStartBecomesSteadyAllTheSame) {
  run(5s, 30, 1, 70);
  EXPECT_FALSE(shares.is_riser(TenantId{1}));
}

TEST_F(Weights, ATenantThatBeginsToFloodLosesWhatItHadEarned) {
  run(1min, 10);
  for (int i = 0; i < 600; ++i) {
    shares.note_marked(kSteady, 5 * 50 * kRequestCost);
    run(50ms, 100);
  }
  EXPECT_EQ(shares.weight(kSteady), 0.125);
}

}  // namespace
}  // namespace metalog
