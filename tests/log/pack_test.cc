// Packing gives back the room of a shard that has left, and harms no other.
#include "log/rig.h"
#include "server/storage/log/format.h"
#include "support/known_issue.h"

namespace metalog {
namespace {

class Packing : public testing::TestWithParam<uint64_t> {
 protected:
  Packing() {
    rig.host.options.reboot_delay = 1h;
    rig.fill(kMiB / batch_bytes, batch_bytes, {0, 1});
    rig.reset(1, Offset());
  }

  void pack() {
    rig.log->pack();
    rig.append(0, 10);
    rig.world.run_for(2s);
  }
  std::string packed_file() {
    for (const std::string& name : rig.segment_files()) {
      if (wal::is_packed(wal::parse_file_name(name).value())) return name;
    }
    return "";
  }
  void expect_it_to_be_mended() {
    for (int i = 0; i < 150; ++i) {
      rig.world.run_for(100ms);
      rig.repair();
    }
    rig.restart();
    for (const Epoch id : rig.live[0]) ASSERT_EQ(rig.read(rig.written[id.value]), Lookup::kReady);
  }

  Random random{GetParam()};
  const size_t batch_bytes = 500 + random.below(GetParam() % 2 == 0 ? 500 : 20'000);
  Rig rig{GetParam(), {.segment_bytes = 256 * kKiB, .recent_bytes = 32 * kKiB, .cache_bytes = 32 * kKiB}};
};

TEST_P(Packing, FreesTheRoomWhereverThePowerFails) {
  const uint64_t before = rig.log->stored_bytes();
  rig.host.end_after_disk_changes(GetParam(), sim::Ending::kPowerLoss);
  rig.log->pack();
  rig.world.run_for(2s);
  rig.restart();
  rig.reset(1, Offset());
  pack();
  EXPECT_LT(rig.log->stored_bytes(), before * 3 / 4);
  EXPECT_LT(rig.host.disk().folder().find(packed_file())->size(), rig.options.segment_bytes * 2 / 3);
  EXPECT_TRUE(rig.holds_all());
  rig.restart();
  EXPECT_LT(rig.log->stored_bytes(), before * 3 / 4);
  EXPECT_TRUE(rig.holds_all());
  EXPECT_EQ(rig.metric("log_repaired_blocks_total"), 0);
}

TEST_P(Packing, LeavesFilesThatCanBeMended) {
  pack();
  const std::string name = packed_file();
  sim::SimDisk& disk = rig.host.disk();
  const std::shared_ptr<sim::Inode> inode = disk.folder().find(name);
  ASSERT_NE(inode, nullptr);
  const uint64_t harm = GetParam() / 2 % 4;
  if (harm == 0) disk.set_aside(name);
  if (harm == 1) inode->resize(random.below(inode->size()));
  for (int i = 0; harm == 2 && i < 8; ++i) disk.flip_bit(name, random.below(inode->size()));
  for (uint64_t copy = 0; harm == 3 && copy < 2; ++copy) disk.flip_bit(name, copy * kBlockBytes);
  inode->sync();
  expect_it_to_be_mended();
}

TEST_P(Packing, MendsALostFileIntoAPackedOneWhereverThePowerFails) {
  pack();
  const std::string name = packed_file();
  sim::SimDisk& disk = rig.host.disk();
  const uint64_t before = disk.folder().find(name)->size();
  disk.set_aside(name);
  rig.host.end_after_disk_changes(GetParam(), sim::Ending::kPowerLoss);
  for (int i = 0; i < 50 && rig.host.up(); ++i) {
    rig.world.run_for(100ms);
    if (rig.host.up()) rig.repair();
  }
  rig.restart();
  expect_it_to_be_mended();
  EXPECT_LE(disk.folder().find(name)->size(), before);
}

TEST_P(Packing, NeedsNoPeerForOneBadCopyOfItsMap) {
  pack();
  rig.host.disk().flip_bit(packed_file(), random.below(2 * kBlockBytes));
  rig.restart();
  for (const Epoch id : rig.live[0]) ASSERT_EQ(rig.read(rig.written[id.value]), Lookup::kReady);
}

TEST_P(Packing, MendsEachUnreadableSectorWithoutStopping) {
  pack();
  const std::string name = packed_file();
  sim::SimDisk& disk = rig.host.disk();
  for (uint64_t at = 0; at < disk.folder().find(name)->size(); at += kBlockBytes) {
    disk.options.unreadable =
        sim::Unreadable{.name = name, .begin = at, .end = at + kBlockBytes, .ends_when_overwritten = true};
    for (int i = 0; i < 150 && disk.options.unreadable; ++i) {
      rig.world.run_for(100ms);
      ASSERT_TRUE(rig.host.up()) << at;
      rig.repair();
    }
    // Neither one copy of the map nor the header is needed, and they aren't written again.
    ASSERT_EQ(disk.options.unreadable.has_value(), at < 3 * kBlockBytes) << at;
  }
  rig.world.run_for(1s);
  rig.restart();
  for (const Epoch id : rig.live[0]) ASSERT_EQ(rig.read(rig.written[id.value]), Lookup::kReady);
}

TEST_P(Packing, CopiesASegmentWhoseHeaderIsUnreadable) {
  const uint64_t before = rig.log->stored_bytes();
  rig.host.disk().options.unreadable =
      sim::Unreadable{.name = rig.segment_files().front(), .end = kBlockBytes};
  pack();
  ASSERT_TRUE(rig.host.up());
  EXPECT_LT(rig.log->stored_bytes(), before * 3 / 4);
  rig.restart();
  EXPECT_TRUE(rig.holds_all());
}

TEST_P(Packing, IsNotRepeatedAfterARestart) {
  for (int round = 0; round < 3; ++round) {
    rig.restart();
    rig.reset(1, Offset());
    pack();
  }
  EXPECT_NE(packed_file(), "");
  EXPECT_EQ(rig.metric("log_packed_segments_total"), 0);
}

TEST_P(Packing, GoesOnThoughOneSweepFollowsAnother) {
  const uint64_t before = rig.log->stored_bytes();
  rig.log->pack();
  for (uint64_t sweep = 1; sweep <= 10; ++sweep) {
    rig.log->start_sweep([](const Batch&, std::string&) { return true; },
                         {{key_of(Epoch(1'000'000)), sweep}});
    ASSERT_TRUE(rig.world.run_until([&] { return !rig.log->is_sweeping(); }));
  }
  EXPECT_LT(rig.log->stored_bytes(), before * 3 / 4);
  EXPECT_TRUE(rig.holds_all());
}

// A known issue: see journal/bugs/disks/bad-sectors-in-packed-segments-stop-shards.md.
TEST_P(Packing, IsNotExpectedToMendTwoUnreadableMapsInPlace) {
  pack();
  rig.host.disk().options.unreadable =
      sim::Unreadable{.name = packed_file(), .end = 2 * kBlockBytes, .ends_when_overwritten = true};
  rig.restart();
  for (int i = 0; i < 150 && rig.host.up(); ++i) {
    rig.world.run_for(100ms);
    if (rig.host.up()) rig.repair();
  }
  const bool is_mended = rig.host.up() && rig.holds_all();
  EXPECT_TRUE_ONCE_FIXED(is_mended);
}

TEST_P(Packing, KeepsWhatNoPeerHasInASectorThatIsUnreadableForAWhile) {
  pack();
  const uint64_t at = (4 + random.below(16)) * kBlockBytes;
  rig.host.disk().options.unreadable = sim::Unreadable{packed_file(), at, at + kBlockBytes};
  for (int i = 0; i < 150; ++i) {
    rig.world.run_for(100ms);
    ASSERT_TRUE(rig.host.up());
    for (size_t n = 0; n < rig.live[0].size(); ++n) {
      if (n % 7 != 0) rig.log->repair(rig.written[rig.live[0][n].value].batch());
    }
  }
  rig.host.disk().options.unreadable.reset();
  rig.restart();
  for (const Epoch id : rig.live[0]) ASSERT_EQ(rig.read(rig.written[id.value]), Lookup::kReady);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Packing, testing::Range<uint64_t>(0, 32));

}  // namespace
}  // namespace metalog
