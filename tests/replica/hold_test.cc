#include "server/storage/holds/hold.h"

#include <gtest/gtest.h>

namespace metalog::storage {
namespace {

TEST(AnEndedHold, LosesIdsOnlyToTheReleaseThatEndedIt) {
  Hold hold(StoredHold{.newest = SeqNum(5), .copied_from = SeqNum(1)});
  ASSERT_EQ(hold.state(), HoldState::kEnded);
  for (const SeqNum release : {SeqNum(10), SeqNum(30)}) {
    hold.on_release(release);
    hold.on_trimmed_release(release, {});
  }
  EXPECT_TRUE(hold.release_took(SeqNum(5), SeqNum(10)));
  EXPECT_FALSE(hold.release_took(SeqNum(5), SeqNum(20)));
}

}  // namespace
}  // namespace metalog::storage
