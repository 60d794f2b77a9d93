// Fences rise, and transactions stay whole, as the ObjectTerms are set and changed.
#include "objects/stories.h"

namespace metalog::objects {
namespace {

struct Terms : ObjectStories {
  using ObjectStories::ObjectStories;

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
  first.cluster_version = kFirstClusterVersion;
  const auto committing = set_both_to_one(first, {"home", "other"});
  freeze_at_offer(first);
  first.cluster_version = kSecondClusterVersion;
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

struct TermsAfterAnUpgrade : Terms {
  TermsAfterAnUpgrade() : Terms({"first", kFirstClusterVersion}) {
    cluster.install(this_release());
    for (const Node& node : cluster.nodes()) node.restart();
    cluster.settle();
  }

  void finalize() {
    second.log().admin(encoded(wire::Command(wire::FinalizeCommand{kSecondClusterVersion})), kSucceeds);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.state().version(), kSecondClusterVersion);
  }
};

// The log may have been restored from a backup of the first version.
TEST_F(TermsAfterAnUpgrade, FencesGoOnFromTheClock) {
  const uint64_t fence = next_fence();
  EXPECT_LE(fence, tail());
  cluster.run_for(1min);
  const uint64_t lost_fence = 2000 * (first.host().env().wall_clock_ms() - 30'000);
  finalize();
  EXPECT_GT(next_fence(), lost_fence);
}

TEST_F(TermsAfterAnUpgrade, AnEarlierOfferIsAbortedForGood) {
  const Offer offer{{"home", "$mark/late"}, 0, {1, "50"}};
  first.log().append_one({.tag = "other", .data = value_of({1, "1"}, &offer), .id = "$state/dead"},
                         kSucceeds);
  cluster.run_for(1min);
  finalize();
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
