#include <cerrno>

#include "log/rig.h"

namespace metalog {
namespace {

// The file and the byte in it where a batch's entries begin.
std::pair<std::string, uint64_t> find_on_disk(Rig& rig, const Written& batch) {
  for (const std::string& name : rig.segment_files()) {
    const auto file = *rig.host.disk().open(name, {});
    std::string bytes(*file->size(), '\0');
    CHECK(file->read(0, bytes));
    if (const size_t at = bytes.find(batch.entries.substr(0, 12)); at != Bytes::npos) return {name, at};
  }
  CHECK(false);
  return {};
}

std::string table_of(const std::string& segment) { return "table" + segment.substr(segment.find('-')); }

void flip(Rig& rig, const Written& batch) {
  const auto [name, offset] = find_on_disk(rig, batch);
  rig.host.disk().flip_bit(name, offset);
}

TEST(LogRecovery, ALaterBatchSupersedesThoseAtItsOffsetAndAbove) {
  Rig rig;
  rig.fill(100, 1000);
  rig.truncate(0, Offset(10));
  rig.append(0, 50, 3);
  ASSERT_TRUE(rig.sync());
  rig.restart();
  EXPECT_TRUE(rig.holds_all());
  Epoch found;
  EXPECT_EQ(rig.read_batch(0, Offset(11), found), Lookup::kDamaged);
}

TEST(LogRecovery, AResetHoldsEvenIfTheNextBatchWouldFit) {
  Rig rig;
  rig.fill(5, 100);
  rig.reset(0, Offset(5));
  rig.append(0, 100);
  ASSERT_TRUE(rig.sync());
  rig.restart();
  EXPECT_EQ(rig.log->span(0).begin, Offset(5));
  EXPECT_TRUE(rig.holds_all());
}

TEST(LogRecovery, BlocksBehindATornOneNeverComeBack) {
  Rig rig;
  // Each ends in a block of its own, and the newest drafts are of later blocks.
  for (const size_t size_bytes : {4000, 4000, 100, 8000, 8000}) rig.fill(1, size_bytes);
  rig.host.power_loss();
  flip(rig, rig.written[1]);
  rig.restart();
  ASSERT_EQ(rig.log->span(0).end, Offset(1));

  rig.truncate(0, Offset(1));
  const Written again = rig.append(0, 100);
  EXPECT_GT(again.position, rig.written[4].position);
  EXPECT_NE(again.copy_id, rig.written[1].copy_id);
  ASSERT_TRUE(rig.sync());
  rig.restart();
  EXPECT_TRUE(rig.holds_all());
}

TEST(LogRecovery, APowerLossAtAnyWriteKeepsWhatEarlierDraftsHeld) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    LogOptions options = tiny_options();
    options.prepared_segments = seed % 2;
    Rig rig(seed, options);
    for (uint64_t i = 0; i < seed % 60; ++i) {
      rig.append(0, 700);
      ASSERT_TRUE(rig.sync());
    }
    rig.append(0, rig.world.random().below(6000));
    rig.world.run_for(rig.world.random().between(0us, 400us));
    const Offset durable = rig.log->durable(0);
    rig.host.power_loss();
    rig.host.disk().options.capacity_bytes = rig.disk_bytes();
    rig.restart();
    const Offset end = rig.log->span(0).end;
    ASSERT_GE(end, durable);
    rig.truncate(0, end);
    rig.restart();
    ASSERT_EQ(rig.log->span(0).end, end);
    ASSERT_TRUE(rig.holds_all());
  }
}

TEST(LogRecovery, BlocksBehindARestoredDraftNeverComeBack) {
  Rig rig;
  rig.fill(1, 100);
  rig.fill(1, 4500);
  rig.host.power_loss();
  // The first block's own write is torn, and the second has a draft that continues it.
  flip(rig, rig.written[1]);
  const sim::Folder torn = rig.host.disk().backup();
  rig.truncate(0, Offset(1));
  for (size_t changes = 0; changes < 20; ++changes) {
    rig.host.power_loss();
    rig.host.disk().restore(torn);
    rig.log.reset();
    rig.host.boot();
    rig.host.end_after_disk_changes(changes, sim::Ending::kCrash);
    (void)rig.boot();
    rig.restart(sim::Ending::kCrash);
    ASSERT_EQ(rig.log->span(0).end, Offset(1));
    ASSERT_TRUE(rig.holds_all());
  }
}

TEST(LogRecovery, ABootReadsOnlyTheTail) {
  Rig rig;
  rig.fill(3000, 2000);
  const uint64_t before = rig.host.disk().counts().read_bytes;
  rig.restart();
  EXPECT_LT(rig.host.disk().counts().read_bytes - before, 160 * kKiB);
  EXPECT_TRUE(rig.holds_all());
}

TEST(LogRecovery, AReadOnlyLogServesItsDraftAndLeavesWhatFollowsABadBlock) {
  Rig rig(1, {});
  rig.fill(2, 1000);
  const Written damaged = rig.append(0, 10'000);
  rig.append(0, 10'000);
  ASSERT_TRUE(rig.sync());
  rig.fill(1, 100);
  rig.stays_read_only = true;
  const auto flip_and_restart = [&, place = find_on_disk(rig, damaged)] {
    rig.host.crash();
    rig.host.disk().flip_bit(place.first, place.second + kBlockBytes);
    rig.restart();
    rig.world.run_for(20s);
    EXPECT_TRUE(rig.log->is_read_only());
  };
  flip_and_restart();
  EXPECT_EQ(rig.log->span(0).end, damaged.first);
  flip_and_restart();
  EXPECT_TRUE(rig.holds_all());
  EXPECT_FALSE(rig.log->next_damage(0, Offset(), 0));
}

TEST(LogRecovery, ATrimmedLogDoesNotOpenWithoutAManifest) {
  Rig rig;
  rig.fill(200, 1000);
  rig.release(0, Offset(150));
  rig.fill(200, 1000);
  rig.host.crash();
  for (const char* name : {"manifest-a", "manifest-b"}) ASSERT_TRUE(rig.host.disk().remove(name));
  const Status status = rig.boot();
  ASSERT_FALSE(status);
  EXPECT_EQ(status.failure().error_number, EBADMSG);
}

TEST(LogRecovery, AnUntrimmedLogOutlivesBothManifests) {
  Rig rig;
  rig.fill(200, 1000, {0, 1});
  rig.restart();
  rig.fill(200, 1000, {0, 1});
  ASSERT_TRUE(rig.host.disk().remove("manifest-a"));
  ASSERT_TRUE(rig.host.disk().remove("manifest-b"));
  rig.restart(sim::Ending::kCrash);
  EXPECT_TRUE(rig.holds_all());
}

TEST(LogRecovery, AnotherClustersFilesAreRefusedAndLeftAlone) {
  Rig ours(1);
  Rig theirs(2);
  theirs.fill(100, 1000);
  theirs.host.crash();
  const sim::Folder original = theirs.host.disk().backup();
  ours.host.crash();
  ours.host.disk().restore(original);
  const uint64_t writes = ours.host.disk().counts().writes;
  EXPECT_EQ(ours.boot().failure().error_number, EPROTO);
  ASSERT_TRUE(ours.host.disk().remove("manifest-a"));
  ASSERT_TRUE(ours.host.disk().remove("manifest-b"));
  EXPECT_EQ(ours.boot().failure().error_number, EPROTO);
  EXPECT_EQ(ours.host.disk().counts().writes, writes);
}

TEST(LogRecovery, AFailedSyncRebootsAndReportsNothing) {
  Rig rig;
  rig.fill(1, 100);
  rig.host.disk().options.failing_syncs = 1;
  rig.append(0, 100);
  ASSERT_TRUE(rig.world.run_until([&] { return !rig.host.up(); }));
  EXPECT_EQ(rig.log->durable(0), Offset(1));
  EXPECT_EQ(rig.host.reboot_reasons().size(), 1);
}

TEST(LogDamage, AFlippedBitInAnyBlockOfAnyFileLosesNothing) {
  Rig rig;
  rig.fill(120, 700, {0, 1, 2});
  rig.truncate(1, Offset(20));
  rig.fill(30, 700, {0, 1, 2});
  rig.restart();
  rig.world.run_for(200ms);
  rig.host.power_loss();
  const sim::Folder sound = rig.host.disk().backup();
  for (const auto& [name, inode] : sound.files()) {
    for (uint64_t offset = 30; offset < inode->size(); offset += kBlockBytes) {
      SCOPED_TRACE(text(name, " at ", offset));
      rig.host.power_loss();
      rig.host.disk().restore(sound);
      rig.host.disk().flip_bit(name, offset);
      rig.restart();
      ASSERT_TRUE(rig.holds_all());
    }
  }
}

TEST(LogDamage, TheScrubFindsABadBlockAndTheRepairIsDurable) {
  Rig rig;
  rig.fill(300, 700, {0, 1});
  flip(rig, rig.written[50]);
  ASSERT_TRUE(rig.world.run_until([&] { return !rig.damage().empty(); }, 30s));
  EXPECT_EQ(rig.read(rig.written[50]), Lookup::kDamaged);
  rig.repair();
  EXPECT_TRUE(rig.damage().empty());
  EXPECT_EQ(rig.read(rig.written[50]), Lookup::kReady);
  rig.world.run_for(200ms);
  rig.restart();
  for (const Written& batch : rig.written) EXPECT_EQ(rig.read(batch), Lookup::kReady);
}

TEST(LogDamage, ABulkCopyLeavesOutABadBlockAndLittleElse) {
  Rig rig(1, {.segment_bytes = 256 * kKiB, .recent_bytes = 32 * kKiB, .scrub_bytes_per_second = 0});
  rig.fill(3000, 700);
  flip(rig, rig.written[500]);
  std::vector<std::string> entries(rig.written.size(), std::string(700, '\0'));
  std::vector<Log::Copy> copies(entries.size());
  std::vector<Log::Copy*> wanted;
  for (size_t i = 0; i < copies.size(); i += 5)
    wanted.push_back(&(copies[i] = {rig.written[i].location(), entries[i].data()}));
  bool has_ended = false;
  ASSERT_TRUE(rig.log->start_copying(wanted, [&] { has_ended = true; }));
  ASSERT_TRUE(rig.world.run_until([&] { return has_ended; }));
  EXPECT_FALSE(copies[500].is_done);
  EXPECT_GT(std::ranges::count_if(copies, &Log::Copy::is_done), wanted.size() / 2);
  for (size_t i = 0; i < copies.size(); ++i)
    EXPECT_TRUE(!copies[i].is_done || entries[i] == rig.written[i].entries);
}

TEST(LogDamage, OneShardsRepairDoesNotWaitForAnothersPeers) {
  Rig rig;
  rig.fill(600, 200, {0, 1});
  const Written batch = rig.written[50];
  flip(rig, batch);
  ASSERT_EQ(rig.read(batch), Lookup::kDamaged);
  rig.world.run_for(10ms);
  Batch other_epoch = batch.batch();
  ++other_epoch.epoch;
  rig.log->repair(other_epoch);
  EXPECT_EQ(rig.read(batch), Lookup::kDamaged);
  rig.log->repair(batch.batch());
  EXPECT_EQ(rig.read(batch), Lookup::kReady);
  EXPECT_FALSE(rig.damage().empty());
}

TEST(LogDamage, ABatchThatAPatchLeftOutStaysReleased) {
  Rig rig;
  rig.fill(600, 200, {0, 1});
  flip(rig, rig.written[50]);
  ASSERT_EQ(rig.read(rig.written[50]), Lookup::kDamaged);
  rig.world.run_for(10ms);
  rig.release(1, Offset(60));
  rig.repair();
  ASSERT_TRUE(rig.world.run_until([&] { return rig.metric("log_repaired_blocks_total") == 1; }));
  rig.restart();
  EXPECT_EQ(rig.log->span(1).begin, Offset(60));
  EXPECT_TRUE(rig.holds_all());
}

TEST(LogDamage, APassingReadErrorIsNotDamage) {
  Rig rig;
  rig.fill(200, 1000);
  rig.host.disk().options.failing_reads = 2;
  EXPECT_EQ(rig.read(rig.written[0]), Lookup::kReady);
  EXPECT_EQ(rig.host.disk().options.failing_reads, 0);
}

TEST(LogDamage, ABlockIsReadAgainAfterTheDiskHasRecovered) {
  Rig rig;
  rig.fill(200, 1000);
  rig.host.disk().options.failing_reads = kReadAttempts;
  ASSERT_EQ(rig.read(rig.written[0]), Lookup::kDamaged);
  ASSERT_TRUE(rig.world.run_until([&] { return !rig.damage().empty(); }));
  // No peer repairs it.
  ASSERT_TRUE(rig.world.run_until([&] { return rig.damage().empty(); }));
  EXPECT_EQ(rig.read(rig.written[0]), Lookup::kReady);
  EXPECT_EQ(rig.metric("log_bad_blocks"), 0);
}

TEST(LogDamage, AMissingFileIsMendedInPlaceWheneverPowerIsLost) {
  for (size_t changes = 0; changes < 40; ++changes) {
    SCOPED_TRACE(changes);
    Rig rig(1 + changes);
    rig.fill(200, 1000, {0, 1});
    const std::string name = find_on_disk(rig, rig.written[100]).first;
    rig.host.disk().set_aside(name);
    ASSERT_TRUE(rig.world.run_until([&] { return rig.log->has_damage(); }));
    rig.host.end_after_disk_changes(changes, sim::Ending::kPowerLoss);
    EXPECT_LE(rig.repair(), 32);
    rig.world.run_for(500ms);
    if (rig.host.up()) return;
    rig.restart();
    ASSERT_EQ(rig.log->has_wide_damage(), rig.host.disk().folder().find(name) == nullptr);
    rig.world.run_for(100ms);
    rig.repair();
    ASSERT_TRUE(rig.world.run_until([&] { return !rig.log->has_wide_damage(); }));
    rig.restart();
    for (const Written& batch : rig.written) ASSERT_EQ(rig.read(batch), Lookup::kReady);
  }
  FAIL() << "the repair never ended";
}

TEST(LogDamage, AFileThatIsPutBackEndsItsRepair) {
  Rig rig;
  rig.fill(200, 1000);
  const sim::AsideFile file = rig.host.disk().set_aside(find_on_disk(rig, rig.written[100]).first);
  ASSERT_TRUE(rig.world.run_until([&] { return rig.log->has_damage(); }));
  const size_t first = rig.damage().front().second.value;
  for (size_t i = first; i < first + 10; ++i) rig.log->repair(rig.written[i].batch());
  rig.world.run_for(200ms);
  ASSERT_EQ(rig.read(rig.written[first]), Lookup::kReady);
  rig.host.disk().put_back(file);
  ASSERT_TRUE(rig.world.run_until([&] { return rig.metric("log_bad_blocks") == 0; }));
  rig.world.run_for(2s);
  for (const Written& batch : rig.written) ASSERT_EQ(rig.read(batch), Lookup::kReady);
  for (const auto& [name, inode] : rig.host.disk().folder().files())
    EXPECT_FALSE(name.starts_with("mending-"));
}

TEST(LogDamage, TheMendedPartOfALostFileOutlastsAPowerLoss) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Rig rig(seed);
    rig.fill(200, 1000);
    rig.world.run_for(5s);
    rig.host.disk().set_aside(find_on_disk(rig, rig.written[100]).first);
    ASSERT_TRUE(rig.world.run_until([&] { return rig.log->has_damage(); }));
    rig.world.run_for(5s);
    const size_t first = rig.damage().front().second.value;
    for (size_t i = first; i < first + 10; ++i) rig.log->repair(rig.written[i].batch());
    rig.world.run_for(200ms);
    rig.host.power_loss();
    rig.restart();
    rig.world.run_for(30s);
    EXPECT_EQ(rig.read(rig.written[first]), Lookup::kReady) << seed;
  }
}

TEST(LogDamage, BatchesThatNoPeerHasHoldUpNoOthers) {
  Rig rig(1, {.segment_bytes = 4 * kMiB, .recent_bytes = 32 * kKiB, .cache_bytes = kMiB});
  rig.fill(120, 100 * kKiB, {0});
  rig.fill(20, 100 * kKiB, {1});
  rig.restart();
  rig.world.run_for(200ms);
  rig.host.crash();
  for (const std::string& name : rig.segment_files()) rig.host.disk().set_aside(name);
  rig.restart();
  EXPECT_TRUE(rig.world.run_until([&] { return rig.log->next_damage(1, {}, 0).has_value(); }, 30s));
}

TEST(LogDamage, ALostOrDamagedCopyOfATableIsMadeAnew) {
  for (const bool is_lost : {false, true}) {
    Rig rig;
    rig.fill(200, 1000);
    const std::string name = find_on_disk(rig, rig.written[100]).first;
    is_lost ? void(rig.host.disk().set_aside(table_of(name))) : rig.host.disk().flip_bit(table_of(name), 50);
    rig.world.run_for(is_lost ? 2s : 12s);
    rig.host.disk().set_aside(name);
    rig.restart();
    EXPECT_TRUE(rig.holds_all());
  }
}

TEST(LogDamage, AFileThatIsLostWithItsTableShortensOnlyItsOwnShards) {
  Rig rig;
  rig.fill(200, 1000, {0});
  rig.fill(200, 1000, {1});
  const std::string name = find_on_disk(rig, rig.written[100]).first;
  ASSERT_TRUE(rig.host.disk().remove(name) && rig.host.disk().remove(table_of(name)));
  EXPECT_NE(rig.read(rig.written[100]), Lookup::kReady);
  ASSERT_TRUE(rig.world.run_until([&] { return !rig.host.up(); }));
  rig.at_boot = SyncedLog();
  EXPECT_EQ(rig.boot().failure().error_number, ENOENT);
  rig.restart(sim::Ending::kCrash);

  const Offset end = rig.log->span(0).end;
  EXPECT_TRUE(end > Offset(60) && end <= Offset(100)) << end;
  rig.truncate(0, end);
  rig.fill(10, 1000, {0});
  rig.restart();
  EXPECT_TRUE(rig.holds_all());
}

}  // namespace
}  // namespace metalog
