#include <cerrno>

#include "common/actor/small_file.h"
#include "index/rig.h"
#include "server/storage/index/files/block.h"

namespace metalog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr IndexOptions kOptions{.table_postings = 256};

uint64_t ten_tags(uint64_t seq) { return seq % 10; }
Posting marker(uint64_t seq) { return {SeqNum(seq)}; }

// After a restart, only what is on disk answers.
void reclaim_and_restart(IndexRig& rig, const Trims& trims) {
  rig.index->reclaim(0, trims);
  rig.checkpoint();
  rig.settle();
  rig.restart();
}

// Its last page is parity, so a small run can mend nothing without that.
void spoil_parity(IndexRig& rig, const std::string& run) {
  rig.host.disk().flip_bit(run, rig.host.disk().folder().find(run)->size() - 2);
}

TEST(IndexPending, ARecordThatNamesATagTwiceIsFoundOnce) {
  IndexRig rig(kOptions);
  for (int i = 0; i < 2; ++i) rig.index->add_pending(0, tag_number(0), {Offset(0), Ordinal(0), {10, 20}});
  std::vector<TaggedPosting> ordered;
  rig.index->order_pending(0, Offset(1), {Ordinal(0), 1, SeqNum(5)}, ordered);
  EXPECT_THAT(rig.find(tag_number(0), kEverything), ElementsAre(Posting{SeqNum(5), 0, {10, 20}}));
}

TEST(IndexTrim, ATrimmedTagKeepsItsLastNumber) {
  IndexRig rig(kOptions);
  rig.fill(100, ten_tags);
  reclaim_and_restart(rig, {.before = SeqNum(101), .at = SeqNum(100)});
  EXPECT_THAT(rig.find(tag_number(3), kEverything), ElementsAre(marker(93)));
  EXPECT_EQ(rig.markers(SeqNum(101)).size(), 10);
}

TEST(IndexTrim, ForgettingEverythingLeavesNoRun) {
  IndexRig rig(kOptions);
  rig.fill(5000, ten_tags);
  reclaim_and_restart(rig, {SeqNum(5001), {}, SeqNum(5000), {{SeqNum(5000), SeqNum(5001)}}});
  EXPECT_THAT(rig.files(), ElementsAre("index.manifest"));
}

TEST(IndexTrim, ARecordInAnotherFileKeepsAMarkerFromBeingForgotten) {
  IndexRig rig(kOptions);
  rig.fill(100, ten_tags);
  rig.checkpoint();
  rig.index->add(0, tag_number(3), record(150));
  reclaim_and_restart(rig, {SeqNum(101), {}, SeqNum(200), {{SeqNum(200), SeqNum(101)}}});
  EXPECT_THAT(rig.find(tag_number(3), kEverything), ElementsAre(marker(93), record(150)));
  EXPECT_THAT(rig.find(tag_number(4), kEverything), IsEmpty());
}

TEST(IndexTrim, NothingGoesBeforeACheckpointAllowsIt) {
  IndexRig rig(kOptions);
  rig.fill(100, ten_tags);
  rig.index->add(1, tag_number(3), record(101));
  rig.checkpoint();
  rig.index->reclaim(0, {.before = SeqNum(101), .at = SeqNum(101)});
  rig.index->drop(1);
  EXPECT_THAT(rig.find(tag_number(3), kEverything, 1), IsEmpty());
  rig.settle();
  rig.restart();
  EXPECT_EQ(rig.find(tag_number(3), kEverything).size(), 10);
  EXPECT_THAT(rig.find(tag_number(3), kEverything, 1), ElementsAre(record(101)));
}

TEST(IndexTrim, MarkersComeInBoundedPages) {
  IndexRig rig({.table_postings = 1 << 16});
  rig.fill(10'000, [](uint64_t seq) { return seq; });
  std::optional<TagKey> cursor;
  std::vector<Marker> page;
  ASSERT_EQ(rig.index->markers(0, SeqNum(9001), cursor, page), Lookup::kReady);
  EXPECT_TRUE(cursor && page.size() < 9000);
  EXPECT_EQ(rig.markers(SeqNum(9001)).size(), 9000);
}

TEST(IndexFault, AFullDiskDelaysACheckpointAndLosesNothing) {
  IndexRig rig(kOptions);
  rig.host.disk().options.capacity_bytes = 0;
  for (uint64_t seq = 1; seq <= 2000; ++seq) rig.index->add(0, tag_number(0), record(seq));
  rig.begin_checkpoint("first");
  rig.world.run_for(10s);
  Health health;
  rig.index->describe(health);
  EXPECT_THAT(health.problem, testing::HasSubstr("keeps trying"));
  EXPECT_TRUE(rig.index->checkpoint_running() && rig.index->congested());
  EXPECT_EQ(rig.find(tag_number(0), kEverything).size(), 2000);

  rig.host.disk().options = {};
  rig.finish_checkpoint();
  EXPECT_FALSE(rig.index->congested());
  rig.restart();
  EXPECT_EQ(rig.index->checkpoint_state(), "first");
  EXPECT_EQ(rig.find(tag_number(0), kEverything).size(), 2000);
}

TEST(IndexFault, NoFlippedBitGivesAWrongAnswer) {
  std::array<int, 2> caught{};  // At the start, and later.
  for (uint64_t offset = 0; offset < kBlockBytes; offset += 7) {
    IndexRig rig(kOptions);
    rig.fill(100, ten_tags);
    rig.checkpoint();
    rig.end(sim::Ending::kCrash);
    rig.host.disk().flip_bit("index-1", offset, offset % 8);
    spoil_parity(rig, "index-1");
    ASSERT_TRUE(rig.boot());
    if (rig.index->checkpoint_state().empty()) {
      EXPECT_THAT(rig.files(), IsEmpty());
      ++caught[0];
      continue;
    }
    std::vector<Posting> found;
    for (uint64_t tag = 0; tag < 10; ++tag) {
      if (rig.await([&] { return rig.index->find(0, tag_number(tag), kEverything, found); }) !=
          Lookup::kReady) {
        ASSERT_TRUE(rig.world.run_until([&] { return !rig.host.reboot_reasons().empty(); }));
        rig.restart();
        EXPECT_THAT(rig.files(), IsEmpty());
        ++caught[1];
        break;
      }
      ASSERT_EQ(found.size(), 10);
      for (const Posting& posting : found) EXPECT_EQ(posting, record(posting.seq.value));
    }
  }
  EXPECT_THAT(caught, testing::Each(testing::Gt(0)));
}

TEST(IndexFault, TheScrubFindsDamageThatNoLookupTouches) {
  IndexRig rig(kOptions);
  rig.fill(1000, ten_tags);
  rig.world.run_for(60s);
  EXPECT_THAT(rig.host.reboot_reasons(), IsEmpty());
  rig.host.disk().flip_bit("index-2", 2000);
  spoil_parity(rig, "index-2");
  ASSERT_TRUE(rig.world.run_until([&] { return !rig.host.up(); }, 60s));
  EXPECT_THAT(rig.host.reboot_reasons(), ElementsAre(testing::HasSubstr("index-2 is damaged")));
}

TEST(IndexFault, APassingReadErrorIsNotDamage) {
  IndexRig rig(kOptions);
  rig.fill(1000, ten_tags);
  rig.settle();
  size_t& failing_reads = rig.host.disk().options.failing_reads;
  failing_reads = kReadAttempts - 1;
  ASSERT_TRUE(rig.world.run_until([&] { return failing_reads == 0; })) << "the scrub reads nothing";
  rig.settle();
  failing_reads = kReadAttempts - 1;
  EXPECT_EQ(rig.find(tag_number(1), kEverything).size(), 100);
  EXPECT_EQ(failing_reads, 0);
  EXPECT_THAT(rig.host.reboot_reasons(), IsEmpty());
}

TEST(IndexFault, AMergeNeverCopiesDamageUnderANewChecksum) {
  IndexRig rig(kOptions);
  rig.fill(100, ten_tags);
  rig.checkpoint();
  rig.settle();
  rig.host.disk().flip_bit("index-1", 100);
  spoil_parity(rig, "index-1");
  rig.index->reclaim(0, {.before = SeqNum(90), .at = SeqNum(100)});
  rig.begin_checkpoint();
  ASSERT_TRUE(rig.world.run_until([&] { return !rig.host.up(); }, 100ms));
  EXPECT_THAT(rig.host.reboot_reasons(), ElementsAre(testing::HasSubstr("index-1 is damaged")));
}

TEST(IndexFault, ACheckpointThatAStartHasShownSurvivesAPowerLoss) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    IndexRig rig(kOptions, seed);
    rig.fill(100, ten_tags);
    rig.host.end_after_disk_changes(seed % 12, sim::Ending::kCrash);
    rig.begin_checkpoint();
    rig.world.run_for(10ms);
    rig.restart(sim::Ending::kCrash);
    const std::string shown = rig.index->checkpoint_state();
    rig.restart(sim::Ending::kPowerLoss);
    ASSERT_EQ(rig.index->checkpoint_state(), shown);
  }
}

TEST(IndexFault, AMissingRunIsDamage) {
  IndexRig rig(kOptions);
  rig.fill(100, ten_tags);
  rig.checkpoint();
  ASSERT_TRUE(rig.host.disk().remove("index-1"));
  rig.restart(sim::Ending::kCrash);
  EXPECT_EQ(rig.index->checkpoint_state(), "");
}

TEST(IndexFault, AnotherClustersFilesAreRefusedAndLeftAlone) {
  IndexRig ours(kOptions, 1);
  IndexRig theirs(kOptions, 2);
  theirs.fill(100, ten_tags);
  theirs.checkpoint();
  ours.end(sim::Ending::kCrash);
  ours.host.disk().restore(theirs.host.disk().backup());
  const Status opened = ours.boot();
  ASSERT_FALSE(opened);
  EXPECT_EQ(opened.failure().error_number, EPROTO);
  EXPECT_EQ(ours.files(), theirs.files());
}

TEST(IndexFault, OtherFilesInTheFolderAreLeftAlone) {
  IndexRig rig(kOptions);
  for (const char* name : {"index-7", "index-notes", "log-1"})
    ASSERT_TRUE(replace_small_file(rig.host.disk(), name, {}, ""));
  rig.restart();
  EXPECT_THAT(rig.files(), ElementsAre("index-notes", "log-1"));
}

TEST(IndexBlock, AnyBytesAreSafeToDecode) {
  Random random(1);
  for (int i = 0; i < 20'000; ++i) {
    std::vector<char> bytes(random.below(300));
    for (char& byte : bytes) byte = static_cast<char>(random.next() >> random.below(2) * 62);
    std::vector<Posting> postings;
    tag_index::BlockReader reader({bytes.data(), bytes.size()});
    for (tag_index::Group group; reader.next(group);) group.decode(postings);
    ASSERT_LE(postings.size(), bytes.size() / 2);
  }
}

}  // namespace
}  // namespace metalog
