// A storage loop's intake, and its share for background work, with turns that take as long as the test says.
#include "server/storage/intake.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "server/storage/background.h"
#include "sim/world/world.h"

namespace metalog::storage {
namespace {

constexpr TenantId kLoud{1};
constexpr TenantId kQuiet{2};
constexpr size_t kTurnRequests = 128;

class IntakeTest : public testing::Test {
 protected:
  struct Counts {
    size_t served = 0;
    size_t marked = 0;
  };

  // Returns how many were deferred.
  size_t offer(TenantId tenant, size_t count, Address engine = Address{1}) {
    const size_t before = intake.deferred();
    for (; count > 0; --count) {
      const std::string id = text("id ", tenant == kLoud && engine == Address{1} ? loud_offered_++ : 0);
      wire::Fetch fetch{.route = {.engine = engine}, .id = Bytes(id), .tenant = tenant};
      if (!intake.defers(engine, fetch)) take(fetch);
    }
    return intake.deferred() - before;
  }

  bool turn(Duration used = 1ms, Duration length = 1ms) {
    const Time due = intake.serve(
        [&](Address /*from*/, const Intake::Request& kept) { take(std::get<wire::Fetch>(kept)); });
    hurries = due <= env.now;
    env.end_turn(env.now, env.now + length, used, true, kNever);
    env.now += length;
    return due != kNever;
  }

  Counts& counts(TenantId tenant, Address engine = Address{1}) { return counts_[{tenant, engine}]; }

  sim::World world{1};
  Env& env = world.add_host("storage", make_address(Role::kStorage, 1)).env();
  Intake intake{env, kTurnRequests};
  bool hurries = false;  // The last turn has asked for another at once.

 private:
  void take(const wire::Fetch& fetch) {
    Counts& own = counts(fetch.tenant, fetch.route.engine);
    if (fetch.tenant == kLoud && fetch.route.engine == Address{1}) {
      EXPECT_EQ(Bytes(fetch.id), text("id ", own.served)) << "a line keeps its order and its texts";
    }
    ++own.served;
    own.marked += fetch.route.congested ? 1 : 0;
  }

  std::map<std::pair<TenantId, Address>, Counts> counts_;
  size_t loud_offered_ = 0;
};

TEST_F(IntakeTest, ALoneTenantGetsLongTurnsAndTheDispatchersNeverWait) {
  EXPECT_EQ(offer(kDispatcherTenant, 10'000) + offer(kLoud, 4 * kTurnRequests), 0);
  EXPECT_GT(offer(kLoud, kTurnRequests), 0);
}

TEST_F(IntakeTest, AFloodWaitsAndIsMarkedWhileAQuietTenantPasses) {
  offer(kQuiet, 1);
  offer(kLoud, 10 * kTurnRequests);
  for (size_t served = counts(kLoud).served; turn(); served = counts(kLoud).served) {
    EXPECT_LE(counts(kLoud).served - served, kTurnRequests / 8 + 1);
    EXPECT_EQ(offer(kQuiet, 8), 0);
  }
  EXPECT_EQ(counts(kLoud).served, 10 * kTurnRequests);
  EXPECT_GT(counts(kLoud).marked, 5 * kTurnRequests);
  EXPECT_EQ(counts(kQuiet).marked, 0);
}

TEST_F(IntakeTest, AWaitForACoreMarksNothingOfASteadyTenant) {
  for (int i = 0; i < 5000; ++i, turn()) offer(kLoud, 10);
  offer(kLoud, 40 * kTurnRequests);
  while (turn(500us, 20ms)) {
  }
  EXPECT_EQ(counts(kLoud).marked, 0);
}

TEST_F(IntakeTest, ALineMarksAllThatHasWaitedLongAndNothingElse) {
  for (int i = 0; i < 5000; ++i, turn()) offer(kLoud, 10);
  offer(kQuiet, 1);
  offer(kLoud, kTurnRequests * 100);
  for (int i = 0; i < 30; ++i) turn();
  EXPECT_EQ(counts(kLoud).marked, 0);
  turn();
  const size_t unmarked = counts(kLoud).served;
  while (turn()) {
  }
  EXPECT_GT(counts(kLoud).marked, 0);
  EXPECT_EQ(counts(kLoud).marked, counts(kLoud).served - unmarked);
}

TEST_F(IntakeTest, LongTurnsDoNotLowerASteadyTenantsRate) {
  const auto offer_both = [&](size_t milliseconds) {
    offer(kLoud, milliseconds * kTurnRequests / 4);
    offer(kQuiet, milliseconds);
  };
  for (int i = 0; i < 10'000; ++i, turn(500us, 500us), turn(500us, 500us)) offer_both(1);
  for (int i = 0; i < 200; ++i, turn(4ms, 8ms)) offer_both(8);
  EXPECT_EQ(counts(kLoud).served, (10'000 + 200 * 8) * kTurnRequests / 4);
}

TEST_F(IntakeTest, AFloodGetsExtraTurnsOnlyWhileTheLoopHasItsCore) {
  for (int i = 0; i < 10'000; ++i, turn()) offer(kQuiet, 8);
  offer(kLoud, 100 * kTurnRequests);
  const auto served_in_short_turns = [&] {
    const size_t before = counts(kLoud).served;
    for (int i = 0; i < 40; ++i, turn(200us, 200us)) EXPECT_EQ(offer(kQuiet, 1), 0);
    return counts(kLoud).served - before;
  };
  EXPECT_GE(served_in_short_turns(), 39 * kTurnRequests / 8);
  EXPECT_TRUE(hurries);
  for (int i = 0; i < 4; ++i) turn(200us, 2ms);
  EXPECT_THAT(served_in_short_turns(), testing::AllOf(testing::Gt(0), testing::Le(6 * kTurnRequests / 8)));
  EXPECT_FALSE(hurries);
}

TEST_F(IntakeTest, ATenantsQuietEngineIsNotMarkedForItsLoudOne) {
  offer(kLoud, 100 * kTurnRequests);
  while (turn()) offer(kLoud, 4, Address{2});
  EXPECT_GT(counts(kLoud).marked, 0);
  EXPECT_EQ(counts(kLoud, Address{2}).marked, 0);
}

TEST_F(IntakeTest, ASteadyTenantKeepsItsRateBesideTwelveFloods) {
  constexpr size_t kUsual = kTurnRequests / 2;
  for (int i = 0; i < 10'000; ++i, turn()) offer(kQuiet, kUsual);
  for (uint64_t id = 3; id < 15; ++id) offer(TenantId{id}, 100);
  std::array<size_t, 15> replaced{};
  for (int i = 0; i < 2000; ++i, turn()) {
    offer(kQuiet, kUsual);
    for (uint64_t id = 3; id < 15; ++id) {
      const size_t served = counts(TenantId{id}).served;
      offer(TenantId{id}, served - std::exchange(replaced[id], served));
    }
  }
  EXPECT_GE(counts(kQuiet).served, 11'999 * kUsual);
  EXPECT_EQ(counts(kQuiet).marked, 0);
  EXPECT_GE(12 * counts(TenantId{3}).served, 2000 * kTurnRequests / 10);
}

TEST_F(IntakeTest, ATenantPaysForWhatItsRequestsTurnOutToCost) {
  offer(kQuiet, 1);
  intake.charge(kLoud, kTurnRequests * kRequestCost);
  EXPECT_EQ(offer(kLoud, 1), 1);
  size_t turns = 1;
  while (turn()) ++turns;
  EXPECT_GE(turns, 4);
}

TEST_F(IntakeTest, ALineIsBounded) {
  offer(kLoud, 100'000);
  turn();
  EXPECT_GT(counts(kLoud).served, 50'000);
}

// The share of a second that it gives to work which never ends.
double share_beside(Background::Users users, size_t growth_bytes = 0, bool is_moving = false) {
  Background background;
  Duration spent_before{};
  for (Time now; now < Time(6s); now += 1ms) {
    if (now == Time(5s)) spent_before = background.spent();
    background.earn_by_growth(growth_bytes / 1000);
    background.begin_turn(now, users, is_moving);
    if (background.may_work()) background.spend(3ms);
  }
  return std::chrono::duration<double>(background.spent() - spent_before) / 1s;
}

TEST(Background, YieldsOnlyToUsersThatWaitAndNeverAltogether) {
  EXPECT_GT(share_beside(Background::Users::kAbsent), 1);
  EXPECT_GT(share_beside(Background::Users::kServed), 1);
  EXPECT_NEAR(share_beside(Background::Users::kWaiting), 0.1, 0.01);
  EXPECT_NEAR(share_beside(Background::Users::kWaiting, 0, true), 0.25, 0.01);
}

TEST(Background, LetsACopyGainOnItsLog) {
  Background copy;
  copy.spend_on_copy(2 * 100 * kMiB);
  EXPECT_GT(1s * share_beside(Background::Users::kWaiting, 100 * kMiB), copy.spent());
}

}  // namespace
}  // namespace metalog::storage
