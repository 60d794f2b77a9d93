// Fences rise, and transactions stay whole, as the ObjectTerms are set and changed.
#include "objects/stories.h"

namespace metalog::objects {
namespace {

struct Terms : ObjectStories {
  uint64_t next_fence() {
    const uint64_t fence = fence_of(acquire(first, text(tail()), 1min));
    EXPECT_TRUE(call(first, &Objects::use_lock, "lock", Unlock{fence}));
    return fence;
  }

  // Another writer meets the open offer of the first engine, which then goes on.
  void expect_an_abort(const Task<Reply<Answer>>& committing) {
    EXPECT_TRUE(call(second, &Objects::transact, Transact{{"other"}, "u", 1}));
    first.host().resume();
    EXPECT_TRUE(failed_with(result_of(cluster, committing), ErrorCode::kConflict));
    EXPECT_EQ(states_of({"home", "other"}), "null null");
  }
};

TEST_F(Terms, AStampedOfferIsAbortedForGood) {
  const auto committing = set_both_to_one(first, {"home", "other"});
  freeze_at_offer(first);
  expect_an_abort(committing);
}

TEST_F(Terms, AnOfferThatLandsAfterTheUpgradeWithoutAStampIsNotCommitted) {
  first.knows_terms = false;
  const auto committing = set_both_to_one(first, {"home", "other"});
  freeze_at_offer(first);
  first.knows_terms = true;
  expect_an_abort(committing);
}

TEST_F(Terms, NoClockLowersAFenceOrMakesItTooLargeForADouble) {
  uint64_t last = next_fence();
  for (const std::chrono::hours jump : {0h, -24h, 200 * 365 * 24h, -200 * 365 * 24h}) {
    for (Host* host : cluster.hosts(Role::kSequencer)) host->jump_wall_clock(jump);
    for (const Node* node : cluster.nodes(Role::kSequencer)) node->restart();
    cluster.settle();
    const uint64_t fence = next_fence();
    EXPECT_GT(fence, std::exchange(last, fence));
  }
  EXPECT_LT(last, uint64_t{1} << 53);
}

// The cluster had its first version then, which knew no stamps.
TEST_F(Terms, AnOfferFromBeforeTheStampsIsAbortedForGood) {
  const Offer offer{{"home", "$mark/late"}, 0, {1, "50"}};
  first.log().append_one({.tag = "other", .data = value_of({1, "1"}, &offer), .id = "$state/dead"},
                         kSucceeds);
  cluster.run_for(1min);
  second.stamped_after = SeqNum(tail());
  EXPECT_TRUE(call(second, &Objects::transact, Transact{{"other"}, "u", 1}));
  bool is_refused = false;
  first.log().append_one({.tag = "home", .id = "$mark/late", .if_last = 0}, [&](const auto& verdict) {
    is_refused = failed_with(verdict, ErrorCode::kConflict);
  });
  cluster.run_for(1s);
  EXPECT_TRUE(is_refused);
  EXPECT_EQ(states_of({"other"}), "1");
}

}  // namespace
}  // namespace metalog::objects
