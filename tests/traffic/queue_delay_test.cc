#include "common/actor/queue_delay.h"

#include <gtest/gtest.h>

namespace metalog {
namespace {

class QueueDelayTest : public testing::Test {
 protected:
  // The next turn is due a millisecond after this one.
  void turn(Duration took, bool drained = true) {
    delay.end_turn(now, now + took, drained, now + took + 1ms);
    now += took;
  }

  Time now;
  QueueDelay delay;
};

TEST_F(QueueDelayTest, OneLongTurnLeavesNoQueueAndTwoDo) {
  turn(1ms);
  turn(1s);
  EXPECT_EQ(delay.get(), 2ms);
  turn(20ms);
  EXPECT_EQ(delay.get(), 40ms);
  turn(1ms);
  EXPECT_EQ(delay.get(), 2ms);
}

TEST_F(QueueDelayTest, ShortTurnsThatLeaveInputAddUp) {
  for (int i = 0; i < 11; ++i) turn(1ms, false);
  EXPECT_EQ(delay.get(), 20ms);
}

TEST_F(QueueDelayTest, AWaitForTheCpuCountsAndAWaitForWorkDoesNot) {
  for (int i = 0; i < 3; ++i, now += 1ms) turn(0ms);
  EXPECT_EQ(delay.get(), 0ms);
  for (int i = 0; i < 3; ++i, now += 11ms) turn(0ms);
  EXPECT_EQ(delay.get(), 20ms);
}

}  // namespace
}  // namespace metalog
