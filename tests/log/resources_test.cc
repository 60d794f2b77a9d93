#include "log/rig.h"
#include "server/storage/log/read_depth.h"

namespace metalog {
namespace {

// Asks for all of them in each attempt, as one large request does.
Lookup read_together(Rig& rig, const std::vector<Written>& batches) {
  return rig.ask([&] {
    Lookup result = Lookup::kReady;
    for (const Written& batch : batches) {
      Bytes bytes;
      const Lookup one = rig.log->read(batch.location(), bytes);
      EXPECT_TRUE(one != Lookup::kReady || bytes == batch.entries);
      result = std::max(result, one);
    }
    return result;
  });
}

TEST(LogReads, ARequestLargerThanTheCacheGetsThroughAndTheCacheShrinksAgain) {
  Rig rig;
  rig.fill(3000, 1000);
  EXPECT_EQ(read_together(rig, rig.written), Lookup::kReady);
  EXPECT_LT(rig.metric("log_disk_reads_total"), 150);
  rig.world.run_for(1s);
  EXPECT_LE(rig.metric("log_cache_bytes"), rig.options.cache_bytes);
}

TEST(LogReads, OneEntryOfALargeBatchCostsAtMostTwoBlocks) {
  Rig rig;
  rig.fill(1, kMaxBatchBytes);
  rig.restart();
  EXPECT_EQ(rig.read(rig.written[0], kMiB, 300), Lookup::kReady);
  EXPECT_LE(rig.metric("log_disk_read_bytes_total"), 2 * kBlockBytes);
  EXPECT_TRUE(rig.holds_all());
}

TEST(LogReads, RecentBatchesNeverWait) {
  Rig rig(1, {.segment_bytes = 32 * kKiB, .recent_bytes = 256 * kKiB});
  rig.fill(1000, 1000);
  Bytes bytes;
  for (size_t i = 850; i < 1000; ++i)
    EXPECT_EQ(rig.log->read(rig.written[i].location(), bytes), Lookup::kReady);
  EXPECT_EQ(rig.log->read(rig.written[0].location(), bytes), Lookup::kWait);
}

TEST(LogReads, ABootLoadsTheRecentBatchesAgainUntilNewOnesNeedTheMemory) {
  Rig rig(1, {.segment_bytes = 32 * kKiB, .recent_bytes = 256 * kKiB});
  rig.fill(1000, 1000);
  rig.restart();
  rig.world.run_for(1s);
  EXPECT_FALSE(rig.log->in_memory(rig.written[0].location()));
  for (size_t i = 850; i < 1000; ++i) EXPECT_EQ(rig.read(rig.written[i]), Lookup::kReady);
  EXPECT_EQ(rig.metric("log_disk_reads_total"), 0);
  rig.fill(300, 1000);
  EXPECT_EQ(rig.metric("log_warm_bytes"), 0);
  EXPECT_TRUE(rig.holds_all());
}

class BorrowingLog : public testing::Test {
 protected:
  bool is_recent(size_t index) { return rig_.log->in_memory(rig_.written[index].location()); }
  void take_back() {
    spare_bytes_ = 0;
    rig_.fill(1, 1000);
  }

  size_t spare_bytes_ = 2 * kMiB;
  Rig rig_{1, {.segment_bytes = 32 * kKiB, .recent_bytes = 64 * kKiB, .spare_bytes = [this] {
                 return spare_bytes_;
               }}};
};

TEST_F(BorrowingLog, KeepsMoreOnlyWhileThereIsMemoryToSpare) {
  rig_.fill(1000, 1000);
  EXPECT_TRUE(is_recent(0));
  EXPECT_GT(rig_.log->borrowed_bytes(), 900'000);
  take_back();
  EXPECT_FALSE(is_recent(850));
  EXPECT_TRUE(is_recent(950));
  EXPECT_TRUE(rig_.holds_all());
}

TEST_F(BorrowingLog, GivesBackWhatABootHasLoaded) {
  rig_.fill(1000, 1000);
  rig_.restart();
  rig_.world.run_for(1s);
  EXPECT_TRUE(is_recent(0));
  take_back();
  EXPECT_LE(rig_.metric("log_warm_bytes"), 64 * kKiB);
  EXPECT_TRUE(rig_.holds_all());
}

TEST_F(BorrowingLog, BorrowsNothingForWhatIsTrimmed) {
  rig_.fill(1000, 1000);
  rig_.release(0, rig_.written[990].first);
  rig_.world.run_for(1s);
  EXPECT_LT(rig_.log->borrowed_bytes(), 40 * kKiB);
  EXPECT_TRUE(rig_.holds_all());
}

TEST(LogReads, AScanReadsAhead) {
  Rig rig(1, {});
  rig.fill(5000, 500);
  rig.options.recent_bytes = 0;  // Or the boot would load it all, and the scan would need no disk.
  rig.restart();
  EXPECT_TRUE(rig.holds_all());
  EXPECT_GT(rig.log->loads_finished(), 0);
  EXPECT_LT(rig.log->loads_finished(), 10);
}

TEST(LogSpace, ASmallLogStaysSmall) {
  Rig rig(1, {});
  for (int boot = 0; boot < 10; ++boot) {
    rig.fill(10, 300);
    rig.restart();
  }
  rig.host.disk().finish_work();  // A job seals the last boot's segment.
  EXPECT_LT(rig.disk_bytes(), 6 * kMiB);
}

TEST(LogSpace, ABusyLogWastesLittleOnHeadersAndPadding) {
  Rig rig(1, {});
  constexpr size_t kBatches = 30000;
  for (size_t i = 0; i < kBatches; ++i) {
    rig.append(i % 4, 300);
    rig.world.run_for(40us);
  }
  ASSERT_TRUE(rig.sync());
  EXPECT_LT(rig.log->stored_bytes(), kBatches * 360);
}

TEST(LogSpace, AQuietLogHoldsNoMoreThanABusyOneAndWritesLittleOverABlockForEachSync) {
  Rig rig(1, {});
  constexpr size_t kBatches = 3000;
  for (size_t i = 0; i < kBatches; ++i) {
    rig.append(i % 4, 300);
    ASSERT_TRUE(rig.sync());
    rig.world.run_for(1ms);
  }
  EXPECT_LT(rig.log->stored_bytes(), kBatches * 360);
  EXPECT_LT(rig.metric("log_written_bytes_total"), kBatches * (kBlockBytes + 360));
  rig.restart();
  EXPECT_TRUE(rig.holds_all());
}

TEST(LogSpace, AnIdleShardPinsOnlyItsOwnSegmentAndFilesAreReused) {
  Rig rig;
  rig.fill(1, 100, {1});
  for (int round = 0; round < 30; ++round) {
    rig.fill(100, 1000);
    rig.release(0, rig.log->span(0).end);
  }
  EXPECT_LT(rig.segment_files().back(), "segment-00000020");
  rig.world.run_for(15s);
  EXPECT_LE(rig.segment_files().size(), 2 + rig.options.prepared_segments);
  rig.restart();
  EXPECT_TRUE(rig.holds_all());
}

void fill_up(Rig& rig) {
  while (!rig.log->full()) {
    rig.append(0, 2000);
    rig.world.run_for(1ms);
  }
}

TEST(LogSpace, FullTripsWithRoomToSpareAndAReleaseClearsIt) {
  Rig rig;
  rig.host.disk().options.capacity_bytes = 2 * kMiB;
  rig.restart();
  fill_up(rig);
  ASSERT_TRUE(rig.sync());
  EXPECT_GT(rig.log->stored_bytes(), kMiB);
  EXPECT_GT(*rig.host.disk().free_bytes(), 128 * kKiB);
  rig.release(0, Offset(rig.written.size() / 2));
  EXPECT_TRUE(rig.world.run_until([&] { return !rig.log->full(); }));
}

TEST(LogSpace, ACapacityBelowOneSegmentCanBeFreedToo) {
  Rig rig(1, {.capacity_bytes = kMiB});
  fill_up(rig);
  EXPECT_LT(rig.log->stored_bytes(), kMiB + 32 * kKiB);
  rig.release(0, rig.log->span(0).end);
  EXPECT_TRUE(rig.world.run_until([&] { return rig.log->stored_bytes() < kMiB / 8; }));
}

TEST(LogSpace, ADiskWithNoByteFreeStillBootsReadsAndReleases) {
  Rig rig;
  rig.fill(1000, 1000);
  rig.host.disk().options.capacity_bytes = rig.disk_bytes() / 2;
  rig.restart();
  EXPECT_TRUE(rig.log->full());
  EXPECT_TRUE(rig.holds_all());
  rig.append(0, 50 * kKiB);
  EXPECT_FALSE(rig.sync());
  rig.release(0, Offset(900));
  EXPECT_TRUE(rig.sync());
  EXPECT_TRUE(rig.host.reboot_reasons().empty());
  rig.restart();
  EXPECT_TRUE(rig.holds_all());
}

TEST(LogSpace, AStalledDiskCongestsButTakesAppends) {
  Rig rig;
  for (int i = 0; i < 100; ++i) rig.append(0, 2000);
  EXPECT_TRUE(rig.log->congested());
  EXPECT_TRUE(rig.holds_all());
  ASSERT_TRUE(rig.sync());
  EXPECT_FALSE(rig.log->congested());
}

TEST(ReadDepth, GrowsOnlyWhileReadsWaitAndWritesStayQuick) {
  wal::ReadDepth depth;
  const auto write = [&](int count, Duration took, bool reads_wait) {
    for (int i = 0; i < count; ++i) {
      if (reads_wait) depth.note_held_back();
      depth.note_write(took);
    }
    return depth.get();
  };
  EXPECT_EQ(write(500, 1ms, false), wal::ReadDepth::kLeast);
  EXPECT_EQ(write(500, 2ms, true), wal::ReadDepth::kMost);
  EXPECT_EQ(write(40, 10ms, true), wal::ReadDepth::kLeast);
  // The disk itself has become that slow.
  EXPECT_EQ(write(500, 10ms, true), wal::ReadDepth::kMost);
  EXPECT_EQ(write(1000, 10ms, false), wal::ReadDepth::kLeast);
}

}  // namespace
}  // namespace metalog
