// What a backup takes from its sources, and how much room it needs.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

class BackupLoad : public testing::Test, public Rig {
 protected:
  static constexpr ShardId kShards = 32;

  BackupLoad() : Rig({.shards = kShards, .id_grace_records = 0}) {
    cluster.network().add_filter([this](const Host&, const Host& to, const Message& message) {
      if (&to == machine && message.type == storage::Pulled::kType) fetched_bytes += message.body.size();
      return Treatment::kDeliver;
    });
  }

  void fill(size_t records_per_shard, size_t data_bytes) {
    for (ShardId shard = 0; shard < kShards; ++shard)
      append(cluster.tag_on(shard), records_per_shard, data_bytes);
    cluster.run_for(1s);
  }

  uint64_t fetched_bytes = 0;
};

TEST_F(BackupLoad, OverASlowLinkEachBatchIsFetchedOnce) {
  fill(4, 20'000);
  machine->options.link.bytes_per_second = 300'000;
  const BackupSummary summary = back_up();
  EXPECT_LT(fetched_bytes, summary.copied_bytes * 11 / 10);
  expect_exact_restore();
}

TEST_F(BackupLoad, ARepeatedOneFetchesNoOldBatch) {
  fill(1, 20'000);
  back_up();
  append(cluster.tag_on(kShards - 1), 1);
  fetched_bytes = 0;
  back_up();
  EXPECT_LT(fetched_bytes, 10'000);
}

TEST_F(BackupLoad, AWaitForTheRateIsNoLackOfProgress) {
  append(cluster.tag_on(0), 3, 20'000);
  options.bytes_per_second = 4000;
  options.timeout = 2s;
  EXPECT_EQ(back_up().tail, SeqNum(3));
}

TEST_F(BackupLoad, ManyShardsKeepToTheRate) {
  fill(1, 20'000);
  options.bytes_per_second = 20'000;
  start_backup();
  cluster.run_for(1s);
  EXPECT_LT(fetched_bytes, kShards * 20'000 * 7 / 8);
  EXPECT_TRUE(await_backup());
}

TEST(BackupSize, ARepeatedOneKeepsNothingThatTheReplicasHaveFreed) {
  Rig rig({.shards = 1, .id_grace_records = 0});
  rig.options.piece_bytes = BackupOptions().piece_bytes;
  rig.append("tag", 400, 20'000);
  const BackupSummary first = rig.back_up();
  rig.trim(SeqNum(170));
  EXPECT_LT(rig.back_up().total_bytes, first.total_bytes * 3 / 4);
  EXPECT_GT(rig.manifest()->shards[0].base.max_seq, SeqNum(150));
  rig.expect_exact_restore();
}

}  // namespace
}  // namespace metalog::sim
