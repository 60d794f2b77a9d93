#include "server/engine/hint_demand.h"

#include <gtest/gtest.h>

namespace metalog::engine {
namespace {

class HintDemandTest : public testing::Test {
 protected:
  bool gains_after(uint64_t records, uint64_t reads, bool has_waiters = false) {
    for (uint64_t i = 0; i < reads; ++i) demand.note_read(false);
    now_ += 500ms;
    tail_ += records;
    EXPECT_TRUE(demand.is_due(now_));
    demand.review(now_, tail_, has_waiters);
    return demand.gains();
  }

  HintDemand demand{16};

 private:
  Time now_;
  SeqNum tail_;
};

TEST_F(HintDemandTest, FollowsTheEnginesShareOfTheLoad) {
  EXPECT_TRUE(gains_after(1000, 0));
  EXPECT_TRUE(gains_after(500'000, 150'000));
  EXPECT_FALSE(gains_after(1'000'000, 4000));
  EXPECT_TRUE(gains_after(1'000'000, 100'000));
}

TEST_F(HintDemandTest, KeepsItsMindNearTheLine) {
  EXPECT_TRUE(gains_after(1'700'000, 100'000));
  EXPECT_FALSE(gains_after(3'000'000, 100'000));
  EXPECT_FALSE(gains_after(1'700'000, 100'000));
}

TEST_F(HintDemandTest, ABlockingReadBringsHintsAtOnceAndForAsLongAsItWaits) {
  ASSERT_FALSE(gains_after(1'000'000, 0));
  demand.note_read(true);
  EXPECT_TRUE(demand.gains());
  EXPECT_TRUE(gains_after(1'000'000, 0));
  EXPECT_TRUE(gains_after(1'000'000, 0, /*has_waiters=*/true));
  EXPECT_FALSE(gains_after(1'000'000, 0));
}

}  // namespace
}  // namespace metalog::engine
