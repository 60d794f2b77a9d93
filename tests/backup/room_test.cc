// A restored cluster's disks, and its retention by size.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

constexpr uint64_t kSizeBytes = 8 * kMiB;
constexpr size_t kRecordBytes = 8 * kKiB;
constexpr size_t kRecordsInTheSize = kSizeBytes / kRecordBytes;

class RestoredSizedLog : public testing::Test, public Rig {
 protected:
  RestoredSizedLog()
      : Rig({.shards = 8,
             .retention = {.size_bytes = kSizeBytes},
             .log = {.segment_bytes = 8 * kMiB, .scrub_bytes_per_second = 0},
             .index = {.table_postings = 1 << 16},
             .id_grace_records = 0}) {
    fill(kRecordsInTheSize * 12 / 10);
    back_up();
    fill(kRecordsInTheSize / 4);
    back_up();
    CHECK(restore(cluster) && cluster.settle());
  }

  void fill(size_t count) {
    for (size_t i = 0; i < count; ++i) append(cluster.tag_on(i % cluster.options().shards), 1, kRecordBytes);
    cluster.run_for(20s);
  }
};

TEST_F(RestoredSizedLog, KeepsItsSize) {
  fill(kRecordsInTheSize / 5);
  EXPECT_GT(cluster.state().tail() + 1 - cluster.state().trims().before, kRecordsInTheSize * 8 / 10);
}

TEST_F(RestoredSizedLog, FreesWhatItTrims) {
  fill(kRecordsInTheSize * 7 / 10);
  EXPECT_LT(cluster.storage(0).host().metric("log_stored_bytes"), kSizeBytes * 13 / 10);
}

TEST(RestoredIndex, FitsOnTheSmallestDiskThatARestoreAccepts) {
  Rig rig({.shards = 1, .index = {.table_postings = 2000}});
  constexpr size_t kRecords = 1500;
  for (size_t i = 0; i < kRecords; ++i) {
    std::vector<std::string> also;
    while (also.size() < 31) also.push_back(text(i, '.', also.size()));
    ASSERT_TRUE(rig.cluster.engine(0).append(text(i), "id", {.also = also}).ok());
  }
  rig.back_up();
  SimCluster restored(rig.same_shape());
  for (uint64_t size_bytes = 400 * kKiB;; size_bytes += size_bytes / 10) {
    ASSERT_LT(size_bytes, 4 * kMiB);
    for (Host* host : restored.hosts(Role::kStorage)) host->disk().options.capacity_bytes = size_bytes;
    if (rig.restore(restored)) break;
  }
  ASSERT_TRUE(restored.settle()) << restored.unsettled();
  EXPECT_EQ(restored.engine(0).read(text(kRecords - 1, ".0")).records.size(), 1U);
}

}  // namespace
}  // namespace metalog::sim
