// A storage loop's intake, with turns that take as long as the test says.
#include "server/storage/intake.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace metalog::storage {
namespace {

constexpr TenantId kLoud{1};
constexpr TenantId kQuiet{2};
constexpr size_t kPart = 32;

class IntakeTest : public testing::Test {
 protected:
  // Returns how many were deferred.
  size_t offer(TenantId tenant, size_t count) {
    const size_t before = intake.deferred();
    for (; count > 0; --count) {
      const std::string records = text("record ", intake.deferred());
      intake.defers(Address{1}, wire::ShardAppend{.records = records, .tenant = tenant});
    }
    return intake.deferred() - before;
  }

  bool turn(Duration duration = 1ms) {
    const bool has_more = intake.serve([&](Address /*from*/, const Intake::Request& request) {
      const auto& append = std::get<wire::ShardAppend>(request);
      EXPECT_EQ(append.records, text("record ", marks.size()));
      marks.push_back(append.route.congested);
    });
    env.queue_delay.end_turn(env.now, env.now + duration, true, kNever);
    env.now += duration;
    return has_more;
  }

  void congest() {
    for (int i = 0; i < 3; ++i) turn(10ms);
  }

  sim::World world{1};
  Env& env = world.add_host("storage", make_address(Role::kStorage, 1)).env();
  Intake intake{env, kPart};
  std::vector<bool> marks;  // Of the deferred requests that were served.
};

TEST_F(IntakeTest, DefersNothingInCalmOrForALoneTenant) {
  EXPECT_EQ(offer(kQuiet, 1) + offer(kLoud, 1000), 0);
  congest();
  EXPECT_EQ(offer(kDispatcherTenant, 1000) + offer(kLoud, 1000), 0);
  for (int i = 0; i < 2000; ++i, turn()) offer(kQuiet, 1);
  EXPECT_EQ(offer(kLoud, 1000), 0);
}

TEST_F(IntakeTest, AFloodWaitsInOrderAndIsMarkedWhileAQuietTenantPasses) {
  congest();
  offer(kQuiet, 1);
  ASSERT_EQ(offer(kLoud, 20 * kPart), 19 * kPart);
  for (size_t turns = 0; turn(); ++turns) {
    EXPECT_EQ(marks.size(), turns * kPart);
    EXPECT_EQ(offer(kQuiet, kPart), 0);
  }
  ASSERT_EQ(marks.size(), 19 * kPart);
  EXPECT_FALSE(marks.front());
  EXPECT_TRUE(marks.back());
}

TEST_F(IntakeTest, BackgroundWorkDoesNotStarveALine) {
  congest();
  offer(kQuiet, 1);
  offer(kLoud, 1000);
  intake.make_up_for(1ms);
  turn();
  EXPECT_EQ(marks.size(), 500);
}

TEST_F(IntakeTest, DefersNothingOfASteadyTenant) {
  for (int ms = 0; ms < 3000; ++ms, turn()) env.marks(kLoud, Address{1}, kRequestCost);
  congest();
  EXPECT_EQ(offer(kQuiet, 1), 0);
  EXPECT_EQ(offer(kLoud, 1000), 0);
}

TEST_F(IntakeTest, SlowTurnsKeepNoRequestForLong) {
  congest();
  offer(kQuiet, 1);
  offer(kLoud, 10'000);
  const Time began = env.now;
  while (turn(20ms)) ASSERT_LE(env.now - began, 100ms);
}

}  // namespace
}  // namespace metalog::storage
