#include "server/storage/links/waitlist.h"

#include <gtest/gtest.h>

namespace metalog::storage {
namespace {

using Ids = std::set<Waitlist::Id>;

class TwoShards : public testing::Test {
 protected:
  TwoShards() {
    apply(entry::Founding{.nonce = 1, .f = 0, .members = {node}, .replicas = {{primary}, {primary}}});
    apply(entry::Registration{{primary, BootId{1}}});
    fail_over(0);
    fail_over(1);
  }

  void apply(const Entry& entry) { CHECK(state.apply(encode_entry(state.hash(), entry)).ok()); }
  void order(ShardId shard, uint64_t count) { apply(entry::Cut{.advances = {{shard, count, count, 0}}}); }
  void fail_over(ShardId shard) {
    apply(entry::ShardChanges{{{.shard = shard, .primary = entry::Boot{primary, BootId{1}}}}});
  }
  Ids ended(Time now = {}) {
    Ids ids;
    waitlist.take_ended(state, now, ids);
    return ids;
  }

  const Member node{"store", Role::kStorage, "store:1", "a"};
  const Address primary = node.address();
  State state;
  Waitlist waitlist;
};

TEST_F(TwoShards, AWaitEndsWhenItsOwnOffsetIsOrderedOrDead) {
  waitlist.add(1, {0, {Epoch(1), Offset::max()}});
  waitlist.add(2, {0, {Epoch(1), Offset(5)}});
  waitlist.add(3, {0, {Epoch(2), Offset(1)}});
  waitlist.add(4, {1, {Epoch(1), Offset(9)}});
  waitlist.add(5, {1, {Epoch(1), Offset(2)}});
  EXPECT_EQ(ended(), Ids{});
  order(1, 5);
  EXPECT_EQ(ended(), Ids{5});
  fail_over(0);
  EXPECT_EQ(ended(), (Ids{1, 2}));
  order(0, 1);
  order(1, 4);
  EXPECT_EQ(ended(), (Ids{3, 4}));
}

TEST_F(TwoShards, AWaitEndsOnTimeUnlessItIsRemoved) {
  const EpochOffset pending{Epoch(1), Offset(1)};
  waitlist.add(1, {0, pending, Time() + 1s});
  waitlist.add(2, {0, pending, Time() + 2s});
  waitlist.add(3, {0, pending, Time() + 3s});
  waitlist.remove(1);
  EXPECT_EQ(waitlist.next_time(), Time() + 2s);
  EXPECT_EQ(ended(Time() + 2s), Ids{2});
  order(0, 1);
  EXPECT_EQ(ended(), Ids{3});
  EXPECT_EQ(waitlist.next_time(), kNever);
}

}  // namespace
}  // namespace metalog::storage
