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

class RepeatedBackup : public testing::Test, public Rig {
 protected:
  static constexpr size_t kTags = 2000;
  static constexpr size_t kAllMarkersBytes = kTags * sizeof(Marker);

  RepeatedBackup() : Rig({.shards = 1, .id_grace_records = 0}) {
    append_and_trim("old/", kTags);
    back_up();
  }

  // It then frees all of the log but its newest part.
  void append_and_trim(const std::string& prefix, size_t tags) {
    for (size_t i = 0; i < tags; ++i) append(text(prefix, i), 1, 1);
    trim(append("filler", 40, 20'000).back());
    cluster.run_for(3s);  // For so long a replica keeps what a backup has asked for.
  }
  uint64_t markers_bytes() {
    const Result<backup::Manifest> found = manifest();
    uint64_t total = 0;
    for (const backup::Piece& piece : found->shards[0].markers) total += piece.size_bytes;
    return total;
  }
};

TEST_F(RepeatedBackup, CopiesOnlyTheNewMarkers) {
  for (const char* prefix : {"new/", "old/", "newer/"}) {
    const Offset base = manifest()->shards[0].base.extent.length;
    append_and_trim(prefix, 20);
    const BackupSummary summary = back_up();
    ASSERT_GT(manifest()->shards[0].base.extent.length, base);
    uint64_t log_bytes = 0;
    const Result<backup::Manifest> found = manifest();
    for (const backup::Piece& piece : found->shards[0].log) log_bytes += piece.size_bytes;
    EXPECT_LT(summary.copied_bytes, log_bytes + kAllMarkersBytes / 10);
    expect_exact_restore();
  }
}

TEST_F(RepeatedBackup, PilesUpNoOutdatedMarkers) {
  for (int round = 0; round < 6; ++round) {
    append_and_trim("old/", kTags / 10);
    back_up();
    EXPECT_LT(markers_bytes(), kAllMarkersBytes * 12 / 10);
  }
  expect_exact_restore();
}

}  // namespace
}  // namespace metalog::sim
