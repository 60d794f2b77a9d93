#include "engine/throttle.h"

#include <gtest/gtest.h>

namespace metalog::engine {
namespace {

class ThrottleTest : public testing::Test {
 protected:
  static constexpr size_t kDemand = 50'000;

  // Runs for a second. In each turn, `slow` of ten answers take `delay`, and the rest `distance`.
  void run(int slow, Duration delay, Duration turn = 1ms) {
    for (const Time end = now + 1s; now < end;) {
      now += turn;
      for (int i = 0; i < 10; ++i) throttle.observe(now - (i < slow ? delay : distance), now);
      throttle.adjust(now, std::min(kDemand, throttle.limit()));
    }
  }

  Throttle throttle;
  Time now = Time() + 1s;
  Duration distance = 1ms;
};

TEST_F(ThrottleTest, ClosesWhileMostAnswersAreSlowAndThenOpens) {
  run(9, 100ms);
  EXPECT_LT(throttle.limit(), 1000);
  run(0, {});
  EXPECT_GT(throttle.limit(), kDemand);
}

TEST_F(ThrottleTest, OneSlowNodeOfThreeHoldsNothingBack) {
  run(4, 500ms);
  EXPECT_GT(throttle.limit(), kDemand);
}

TEST_F(ThrottleTest, DistanceIsNoQueue) {
  distance = 80ms;
  run(0, {});
  EXPECT_GT(throttle.limit(), kDemand);
}

TEST_F(ThrottleTest, ALongWayKeepsMoreRequestsInFlight) {
  distance = 5ms;
  run(9, 100ms);
  EXPECT_GT(throttle.limit(), 1000);
  EXPECT_LT(throttle.limit(), 2000);
}

TEST_F(ThrottleTest, TheEnginesOwnLongTurnsAreNoQueue) {
  run(9, 60ms, 30ms);
  EXPECT_GT(throttle.limit(), kDemand);
}

}  // namespace
}  // namespace metalog::engine
