#include "server/storage/holds/hold.h"

#include <gtest/gtest.h>

namespace metalog::storage {
namespace {

TEST(AHeldTag, DropsItsOlderIdsThoughItHasLostMoreSince) {
  Hold first(StoredHold{.newest = SeqNum(1), .floor = SeqNum(1), .copied_from = SeqNum(1)});
  first.on_give_up(SeqNum(10), SeqNum(10));
  Hold second(first.to_store(SeqNum(8), SeqNum(100), SeqNum(50), false));
  second.on_give_up(SeqNum(20), SeqNum(20));
  EXPECT_EQ(second.to_store(SeqNum(18), SeqNum(200), SeqNum(99), false).copied_from, SeqNum(1));
  const StoredHold due = second.to_store(SeqNum(18), SeqNum(200), SeqNum(100), false);
  EXPECT_EQ(due.copied_from, SeqNum(9));
  EXPECT_EQ(Hold(due).to_store(SeqNum(18), SeqNum(300), SeqNum(200), false).copied_from, SeqNum(20));
}

}  // namespace
}  // namespace metalog::storage
