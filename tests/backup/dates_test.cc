// A restore ends the window of request IDs early, so calls with an earlier date can't be told from repeats.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

// HTTP gives an undated append the oldest date, and redirects it only if it may be sent again.
TEST(DatesAfterARestore, TheOldestMayBeRenewedThoughNoWindowHasPassedIt) {
  Rig rig({.shards = 1, .id_window = 1h});
  rig.trim(rig.append("stock", 3, 10).back() + 1);
  rig.back_up();
  SimCluster restored(rig.same_shape());
  ASSERT_TRUE(rig.restore(restored));
  ASSERT_TRUE(restored.settle());
  ASSERT_EQ(restored.state().ids_before(), SeqNum(1));

  Append call = append_of("stock", "new");
  call.since = SeqNum(1);
  const auto refusal = restored.engine(0).insist(call, wire::ErrorCode::kTrimmed);
  EXPECT_EQ(refusal.error, wire::ErrorCode::kTrimmed);
  EXPECT_TRUE(refusal.retry);
  call.since = restored.state().trims().before;
  EXPECT_TRUE(restored.engine(0).insist(call).ok());
}

}  // namespace
}  // namespace metalog::sim
