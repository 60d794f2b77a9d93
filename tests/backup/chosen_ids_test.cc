// A restore takes back the IDs that callers chose after its backup, and no others.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

TEST(ChosenIdsInABackup, AreThoseOfTheRecordsUpToItsCut) {
  Rig rig({.shards = 1, .id_grace_records = 0});
  const auto apply = [](SimCluster& cluster, const std::string& id) {
    Append call = append_of("stock", "$op/" + id);
    call.since = cluster.state().trims().before;
    return cluster.engine(0).insist(call, wire::ErrorCode::kTrimmed).error;
  };
  // The second backup adds to the markers of the first.
  for (const char* id : {"first", "second"}) {
    ASSERT_EQ(apply(rig.cluster, id), std::nullopt);
    rig.trim(rig.append("filler", 200, 1000).back() + 1, true);
    rig.back_up();
  }
  ASSERT_EQ(apply(rig.cluster, "lost"), std::nullopt);

  SimCluster restored(rig.same_shape());
  ASSERT_TRUE(rig.restore(restored));
  ASSERT_TRUE(restored.settle());
  EXPECT_EQ(apply(restored, "first"), wire::ErrorCode::kTrimmed);
  EXPECT_EQ(apply(restored, "second"), wire::ErrorCode::kTrimmed);
  EXPECT_EQ(apply(restored, "lost"), std::nullopt);
}

}  // namespace
}  // namespace metalog::sim
