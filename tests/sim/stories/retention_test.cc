// Retention by size, judged by what the disks hold.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr uint64_t kSizeBytes = 12 * kMiB;

class RetentionBySize : public Story {
 protected:
  explicit RetentionBySize(size_t storage_nodes = 3, ShardId shards = 2)
      : Story({.storage_nodes = storage_nodes,
               .shards = shards,
               .retention = {.size_bytes = kSizeBytes},
               .log = {.scrub_bytes_per_second = 0},
               .index = {.table_postings = 4096}}) {}

  // Appends one record at a time, and notes the most that a disk holds.
  void fill(size_t count, size_t data_bytes, Duration gap) {
    for (size_t i = 0; i < count && !HasFailure(); ++i) {
      append_many(tag, 1, data_bytes);
      cluster.run_for(gap);
      for (Host* host : cluster.hosts(Role::kStorage))
        peak_bytes = std::max(peak_bytes, host->disk().folder().used_bytes());
    }
  }

  uint64_t kept_records() { return cluster.state().tail() + 1 - cluster.state().trims().before; }

  // Beyond the size, a disk has its oldest segment, its spares, the index, and what came since the last trim.
  static constexpr uint64_t kSlackBytes = 9 * kMiB;
  uint64_t peak_bytes = 0;
};

TEST_F(RetentionBySize, CountsThePaddingOfSmallAppends) {
  fill(8000, 256, 2ms);
  EXPECT_LT(peak_bytes, kSizeBytes + kSlackBytes);
  EXPECT_GT(kept_records(), kSizeBytes / kBlockBytes * 9 / 10);
}

TEST_F(RetentionBySize, HoldsWhenRecordsGrowAndWhenTheyShrinkAgain) {
  constexpr size_t kLargeBytes = 128 * kKiB;
  fill(2500, 10, 0ms);
  EXPECT_EQ(cluster.state().trims().before, SeqNum(1));
  for (size_t round = 1; round <= 25; ++round) {
    fill(10, kLargeBytes, 20ms);
    EXPECT_GE(kept_records(), std::min(10 * round, kSizeBytes / kLargeBytes * 9 / 10));
  }
  fill(1000, 10, 0ms);
  EXPECT_GT(kept_records(), 1050);
  EXPECT_LT(peak_bytes, kSizeBytes + kSlackBytes);
}

struct OneBusyShard : RetentionBySize {
  OneBusyShard() : RetentionBySize(6, 4) {}
};

TEST_F(OneBusyShard, KeepsTheWholeSizeThroughRestartsAndTheLossOfIdleNodes) {
  constexpr size_t kRecordBytes = 64 * kKiB;
  fill(300, kRecordBytes, 10ms);
  cluster.power_cycle_all();
  cluster.settle();
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    if (!shard(0).has_replica(node->host().address())) node->crash();
  }
  fill(20, kRecordBytes, 50ms);
  EXPECT_GT(kept_records(), kSizeBytes / kRecordBytes * 9 / 10);
  EXPECT_LT(peak_bytes, kSizeBytes + kSlackBytes);
}

}  // namespace
}  // namespace metalog::sim
