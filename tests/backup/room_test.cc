// A restored cluster's disks, and its retention by size.
#include "backup/bucket_rig.h"
#include "server/backup/restored_placement.h"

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

TEST(RestoredLog, FreesAnOldShardsRecordsBesideANewOnes) {
  Rig rig({.shards = 2, .log = {.segment_bytes = 128 * kKiB}, .id_grace_records = 0});
  const std::vector<SeqNum> old = rig.append(rig.cluster.tag_on(0), 400, kRecordBytes);
  rig.append(rig.cluster.tag_on(1), 100, kRecordBytes);
  rig.back_up();
  ASSERT_TRUE(rig.restore(rig.cluster) && rig.cluster.settle());
  rig.trim(old.back() + 1);
  EXPECT_LT(rig.cluster.storage(0).host().metric("log_stored_bytes"), 200 * kRecordBytes);
}

TEST(RestoredPlacement, IsTheOldOneOnTheSameNodes) {
  Rig rig({.storage_nodes = 4, .shards = 8, .rebuild_after = 1s});
  rig.cluster.storage(1).host().crash();
  rig.cluster.run_for(10s);
  const State before = rig.cluster.state();
  rig.back_up();
  const auto plan =
      backup::plan_placement(*rig.manifest(), {.members = before.members(), .shards = 8, .f = 1});
  for (ShardId shard = 0; shard < 8; ++shard)
    EXPECT_THAT(plan.replicas[shard], testing::UnorderedElementsAreArray(before.shard(shard).replicas));
}

TEST(RestoredPlacement, KeepsLargeShardsApartOnOtherNodes) {
  Rig rig({.shards = 4});
  for (const ShardId shard : {0, 2}) rig.append(rig.cluster.tag_on(shard), 20, kRecordBytes);
  rig.back_up();
  std::vector<Member> members;
  members.reserve(6);
  for (int i = 0; i < 6; ++i) members.push_back({text("new", i), Role::kStorage, "", text(i), 1});
  const auto plan = backup::plan_placement(*rig.manifest(), {.members = members, .shards = 4, .f = 1});
  for (const Address replica : plan.replicas[0])
    EXPECT_THAT(plan.replicas[2], testing::Not(testing::Contains(replica)));
}

void restore_many_tags_onto_the_smallest_disk(size_t table_postings, Duration disk_cost) {
  Rig rig({.shards = 1, .index = {.table_postings = table_postings}});
  constexpr size_t kRecords = 1500;
  for (size_t i = 0; i < kRecords; ++i) {
    std::vector<std::string> also;
    while (also.size() < 31) also.push_back(text(i, '.', also.size()));
    ASSERT_TRUE(rig.cluster.engine(0).append(text(i), "id", {.also = also}).ok());
  }
  rig.back_up();
  SimCluster restored(rig.same_shape());
  for (uint64_t size_bytes = 400 * kKiB;; size_bytes += size_bytes / 20) {
    ASSERT_LT(size_bytes, 4 * kMiB);
    for (Host* host : restored.hosts(Role::kStorage)) host->disk().options.capacity_bytes = size_bytes;
    if (rig.restore(restored)) break;
  }
  for (Host* host : restored.hosts(Role::kStorage)) host->disk().options.cost = disk_cost;
  ASSERT_TRUE(restored.settle()) << restored.unsettled();
  EXPECT_EQ(restored.engine(0).read(text(kRecords - 1, ".0")).records.size(), 1U);
}

TEST(RestoredIndex, FitsOnTheSmallestDiskThatARestoreAccepts) {
  restore_many_tags_onto_the_smallest_disk(2000, {});
}

// Postings pile up behind a slow disk, and the ballast must not grow with them.
TEST(RestoredIndex, LosesNoRoomToTheBallast) { restore_many_tags_onto_the_smallest_disk(6000, 10ms); }

class FullCluster : public testing::Test, public Rig {
 protected:
  explicit FullCluster(uint64_t capacity_bytes = 0)
      : Rig({.shards = 2, .log = {.capacity_bytes = capacity_bytes}, .id_grace_records = 0}) {}

  void fill_and_restore(size_t data_bytes) {
    size_t count = 0;
    for (int refusals = 0; refusals < 3;) {
      if (cluster.engine(0).append(text("tag/", count), "id", {.data = std::string(data_bytes, 'd')}).ok()) {
        ++count;
      } else {
        ++refusals;
        cluster.run_for(2s);
      }
    }
    ASSERT_GT(count * data_bytes, 2 * kMiB);
    back_up();
    const Status restored = restore(cluster);
    ASSERT_TRUE(restored) << restored.failure().message;
    cluster.run_for(5s);
    EXPECT_EQ(cluster.engine(0).read(text("tag/", count - 1)).records.size(), 1U);
    trim(SeqNum(count / 2));
    ASSERT_TRUE(cluster.settle()) << cluster.unsettled();
    append("later", 10, 2000);
  }
};

TEST_F(FullCluster, IsRestoredOntoDisksOfTheSameSize) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 16 * kMiB;
  cluster.run_for(2s);
  fill_and_restore(900'000);
}

struct ClusterAtItsCapacity : FullCluster {
  ClusterAtItsCapacity() : FullCluster(4 * kMiB) {}
};

TEST_F(ClusterAtItsCapacity, IsRestoredWithTheSameSetting) { fill_and_restore(900'000); }

TEST(RestoredLog, MayPassItsCapacityByWhatItsPointHasTrimmed) {
  BucketRig rig({.shards = 2, .log = {.capacity_bytes = 4 * kMiB}, .id_grace_records = 0});
  rig.continuous.copying = {};
  rig.continuous.object_bytes = kMiB;
  rig.continuous.trim_delay = 1h;
  rig.add_copier();
  for (int round = 0; round < 6; ++round) {
    rig.trim(rig.cluster.engine(0).tail() + 1);
    rig.cluster.run_for(2s);
    rig.append(text("round/", round), 30, 60'000);
    ASSERT_TRUE(rig.catch_up());
  }
  ASSERT_TRUE(rig.download());
  SimCluster target(rig.same_shape());
  const Status restored = rig.restore(target);
  ASSERT_TRUE(restored) << restored.failure().message;
  EXPECT_EQ(target.engine(0).insist(Read{.tag = "round/5"}).records.size(), 30U);
  target.run_for(5s);
  EXPECT_TRUE(target.engine(0).append("round/5", "later", {.data = std::string(60'000, 'd')}).ok());
}

TEST(RestoredLog, IsRefusedFarPastItsCapacity) {
  Rig rig({.shards = 1});
  rig.append("tag", 100, 60'000);
  rig.back_up();
  ClusterOptions shape = rig.same_shape();
  shape.log.capacity_bytes = kMiB;
  SimCluster small(shape);
  const Status restored = rig.restore(small);
  ASSERT_FALSE(restored);
  EXPECT_THAT(restored.failure().message, testing::HasSubstr("no room"));
}

}  // namespace
}  // namespace metalog::sim
