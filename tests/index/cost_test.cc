// What the index costs in disk reads, files, bytes and memory. Nothing here is timed.
#include <numeric>

#include "index/rig.h"

namespace metalog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr IndexOptions kOptions{.table_postings = 8192};

// About 20 records for each tag, spread over 8,000 records.
uint64_t shipment(uint64_t seq) { return seq / 20 + Random(seq).below(400); }
uint64_t own_tag(uint64_t seq) { return seq; }
uint64_t one_tag(uint64_t /*seq*/) { return 0; }

TEST(IndexCost, ALiveTagNeverWaitsForTheDisk) {
  IndexRig rig(kOptions);
  for (int i = 0; i < 3000; ++i) {
    rig.fill(37, shipment);
    // A checkpoint after a trim writes postings long before their table is full.
    if (i % 20 == 0) rig.checkpoint();
    const uint64_t seq = rig.tail - i % std::min<uint64_t>(rig.tail, 8000);
    EXPECT_THAT(rig.find_id(tag_number(shipment(seq)), id_of(seq) + 1), IsEmpty());
    EXPECT_GE(rig.find(tag_number(shipment(seq)), kLatest).at(0).seq, SeqNum(seq));
  }
  EXPECT_LE(rig.waits, 1);  // Both filters of a file may be wrong at once.
}

TEST(IndexCost, MorePostingsStayInMemoryOnlyWhileThatIsAskedFor) {
  IndexRig rig(kOptions);
  rig.index->keep_more(SIZE_MAX);
  rig.fill(100'000, shipment);
  EXPECT_LE(rig.metric("index_tables"), 10);
  const uint64_t old = rig.tail - 40'000;
  EXPECT_THAT(rig.find(tag_number(shipment(old)), kLatest), testing::SizeIs(1));
  EXPECT_EQ(rig.waits, 0);
  rig.index->keep_more(0);
  rig.fill(1, shipment);
  rig.checkpoint();
  EXPECT_LE(rig.metric("index_tables"), 3);
  EXPECT_THAT(rig.find(tag_number(shipment(old)), kLatest), testing::SizeIs(1));
  EXPECT_GT(rig.waits, 0);
}

TEST(IndexCost, AStalledShardKeepsNoOtherPostingsInMemory) {
  IndexRig rig({.table_postings = 256});
  for (uint64_t i = 0; i < 1000; ++i)
    rig.index->add_pending(1, tag_number(0), {Offset(i), Ordinal(i), {i, 1}});
  rig.fill(10'000, shipment);
  EXPECT_LE(rig.metric("index_tables"), 3);
  EXPECT_LE(rig.metric("index_checkpoints_total"), 10'000 / 256);
  EXPECT_EQ(rig.index->first_pending(1, tag_number(0)), Offset(0));
  std::vector<TaggedPosting> ordered;
  rig.index->order_pending(1, Offset(1000), {Ordinal(0), 1000, SeqNum(20'000)}, ordered);
  EXPECT_EQ(rig.find(tag_number(0), kEverything, 1).size(), 1000);
}

TEST(IndexCost, NewTagsAndNewIdsRarelyReadTheDisk) {
  for (const auto tag_of : {shipment, own_tag, one_tag}) {
    IndexRig rig(kOptions);
    rig.fill(300'000, tag_of);
    for (uint64_t i = 0; i < 10'000; ++i)
      EXPECT_THAT(rig.find(tag_number(1'000'000 + i), kLatest), IsEmpty());
    EXPECT_LT(std::exchange(rig.waits, 0), 100);
    for (uint64_t i = 1; i < 10'000; ++i)
      EXPECT_THAT(rig.find_id(tag_number(tag_of(i * 20)), id_of(i) + 1), IsEmpty());
    EXPECT_LT(rig.waits, tag_of == own_tag ? 800 : 100);
  }
}

TEST(IndexCost, APageOfMarkersGathersLittleMoreThanItself) {
  IndexRig rig({});
  rig.fill(100'000, own_tag);
  std::vector<Marker> page;
  std::optional<TagKey> cursor = TagKey{};
  ASSERT_EQ(rig.index->markers(0, SeqNum(rig.tail + 1), cursor, page), Lookup::kReady);
  EXPECT_LE(page.capacity(), 4 * page.size());
  EXPECT_LT(page.size(), 10'000);
}

TEST(IndexCost, MemoryAndDiskForEachPostingAreBounded) {
  for (const auto tag_of : {shipment, own_tag, one_tag}) {
    IndexRig rig(kOptions);
    rig.fill(300'000, tag_of);
    const double postings = rig.metric("index_postings");
    // Three replicas must stay within 10 bytes.
    EXPECT_LT(rig.metric("index_filter_bytes") / postings, tag_of == own_tag ? 3.2 : 2.5);
    EXPECT_LT(rig.metric("index_disk_bytes") / postings, tag_of == own_tag ? 36 : 22);
  }
}

TEST(IndexCost, FilesAndRewritesGrowWithTheLogarithm) {
  IndexRig rig({.table_postings = 64});
  double most_files = 0;
  for (int i = 0; i < 1500; ++i) {
    rig.fill(64, shipment);
    most_files = std::max(most_files, rig.metric("index_files"));
  }
  EXPECT_LE(most_files, 5 * 4 + 3);  // 6^4 < 1500 < 6^5 tables, and those that are in memory.
  EXPECT_LT(rig.metric("index_merged_bytes_total"), 4 * rig.metric("index_flushed_bytes_total"));
}

TEST(IndexCost, UnderLoadItsWritesComeInNoBurstsAndKeepUp) {
  IndexRig rig({.table_postings = 1 << 16});
  rig.host.disk().options = {.min_latency = 50us, .max_latency = 100us};
  const auto written = [&] { return rig.host.disk().counts().written_bytes; };
  uint64_t most_bytes = 0;
  for (int round = 0; round < 1000; ++round) {
    const uint64_t before = written();
    for (int i = 0; i < 1000; ++i, ++rig.tail)
      rig.index->add(0, tag_number(shipment(rig.tail + 1)), record(rig.tail + 1));
    if (rig.index->wants_checkpoint()) {
      ASSERT_FALSE(rig.index->checkpoint_running());
      rig.begin_checkpoint();
    }
    rig.host.wake();
    rig.world.run_for(5ms);
    most_bytes = std::max(most_bytes, written() - before);
  }
  EXPECT_GT(rig.metric("index_merged_bytes_total"), 0);
  EXPECT_LE(rig.metric("index_files"), 10);
  EXPECT_LT(most_bytes, 700 * kKiB);
}

TEST(IndexCost, AHugeTagIsSearchedWithoutReadingIt) {
  IndexRig rig(kOptions);
  rig.fill(300'000, one_tag);
  rig.checkpoint();
  rig.restart();
  rig.settle();
  const uint64_t read_bytes = rig.host.disk().counts().read_bytes;
  const TagKey tag = tag_number(0);
  EXPECT_THAT(rig.find_id(tag, id_of(123'456)), ElementsAre(record(123'456)));
  EXPECT_THAT(rig.find(tag, {.after = SeqNum(70'000), .limit = 2}),
              ElementsAre(record(70'001), record(70'002)));
  EXPECT_THAT(rig.find(tag, {.upto = SeqNum(200'000), .limit = 2, .backward = true}),
              ElementsAre(record(200'000), record(199'999)));
  EXPECT_LT(rig.host.disk().counts().read_bytes - read_bytes, 200 * kKiB);
}

TEST(IndexCost, AStartReadsLittleAndAnswersBeforeTheSummariesAreIn) {
  IndexRig rig(kOptions);
  rig.fill(300'000, own_tag);
  const uint64_t read_bytes = rig.host.disk().counts().read_bytes;
  rig.restart();
  EXPECT_LE(rig.host.disk().counts().read_bytes - read_bytes,
            (rig.metric("index_files") + 1) * 3 * kBlockBytes);
  EXPECT_THAT(rig.find(tag_number(77), kLatest), ElementsAre(record(77)));
}

TEST(IndexCost, ManyWaitingLookupsAllEndThoughTheCacheIsTiny) {
  IndexRig rig({.table_postings = 512, .cache_bytes = 2 * kKiB});
  rig.fill(50'000, [](uint64_t seq) { return seq % 100; });
  rig.checkpoint();
  rig.restart();
  std::vector<uint64_t> waiting(100);
  std::iota(waiting.begin(), waiting.end(), 0);
  double most_cached = 0;
  std::vector<Posting> found;
  rig.await([&] {
    std::erase_if(waiting, [&](uint64_t tag) {
      if (rig.index->find(0, tag_number(tag), kEverything, found) == Lookup::kWait) return false;
      EXPECT_EQ(found.size(), 500);
      return true;
    });
    most_cached = std::max(most_cached, rig.metric("index_cache_bytes"));
    return waiting.empty() ? Lookup::kReady : Lookup::kWait;
  });
  EXPECT_LT(most_cached, rig.metric("index_disk_bytes") / 5);
}

TEST(IndexCost, ABusyIndexWritesOverOldFilesAndAQuietOneKeepsNone) {
  IndexRig rig(kOptions);
  std::vector<std::shared_ptr<File>> opened;  // An open file still reads as it was when it was removed.
  rig.fill(5 * kOptions.table_postings, shipment);
  for (const std::string& name : rig.files()) {
    if (name.starts_with("index-")) opened.push_back(*rig.host.disk().open(name, {}));
  }
  const auto first_block = [](File& file) {
    std::string block(kBlockBytes, ' ');
    CHECK(file.read(0, block).ok());
    return block;
  };
  std::vector<std::string> blocks(opened.size());
  for (size_t i = 0; i < opened.size(); ++i) blocks[i] = first_block(*opened[i]);
  rig.fill(12 * kOptions.table_postings, shipment);
  ASSERT_EQ(opened.size(), 5);
  for (size_t i = 0; i < opened.size(); ++i) EXPECT_NE(first_block(*opened[i]), blocks[i]);
  EXPECT_GT(rig.files().size(), rig.metric("index_files") + 1);
  rig.world.run_for(10s);
  EXPECT_EQ(rig.files().size(), rig.metric("index_files") + 1);
}

TEST(IndexCost, SteadyForgettingKeepsItFlat) {
  for (const auto tag_of : {shipment, own_tag, one_tag}) {
    constexpr uint64_t kKept = 20'000;
    IndexRig rig(kOptions);
    Trims trims;
    rig.fill(kKept, tag_of);
    for (int second = 0; second < 200; ++second) {
      rig.fill(2000, tag_of);
      trims.before = SeqNum(rig.tail - kKept);
      trims.at = SeqNum(rig.tail);
      trims.forgettings.push_back({trims.at, trims.before});
      rig.index->reclaim(0, trims);
      rig.checkpoint();
      rig.settle();
      ASSERT_LT(rig.metric("index_postings"), 3 * kKept);
    }
    EXPECT_LT(rig.metric("index_merged_bytes_total"), 2 * rig.metric("index_flushed_bytes_total"));
  }
}

// A listing of markers asks for a checkpoint, and a loop with holds makes one listing after another.
TEST(IndexCost, TrimmedTagsTakeBoundedMemoryAndANewTagFewReads) {
  IndexRig rig({.table_postings = 4096, .cache_bytes = 64 * kKiB});
  for (int round = 0; round < 60; ++round) {
    rig.fill(20'000, own_tag);
    rig.index->reclaim(0, {.before = SeqNum(rig.tail - 10'000), .at = SeqNum(rig.tail)});
  }
  for (int boot = 0; boot < 2; ++boot, rig.restart()) {
    rig.checkpoint();
    rig.settle();
    EXPECT_LT(rig.metric("index_filter_bytes"), 900 * kKiB);
    for (uint64_t seq = 1; seq < rig.tail; seq += 997)
      ASSERT_THAT(rig.find(tag_number(seq), kLatest),
                  ElementsAre(testing::Field(&Posting::seq, SeqNum(seq))));
    const double reads = rig.metric("index_reads_total");
    for (uint64_t tag = rig.tail + 1; tag <= rig.tail + 1000; ++tag) {
      EXPECT_THAT(rig.find(tag_number(tag), kEverything), IsEmpty());
      EXPECT_THAT(rig.find(tag_number(tag), kLatest), IsEmpty());
      EXPECT_THAT(rig.find_id(tag_number(tag), id_of(tag)), IsEmpty());
    }
    EXPECT_LT(rig.metric("index_reads_total") - reads, 2100);
  }
  EXPECT_EQ(rig.markers(SeqNum(rig.tail + 1)).size(), rig.tail);
}

TEST(IndexCost, TheLastNumbersOfIdleTagsRarelyNeedTheDisk) {
  constexpr uint64_t kTags = 4000;
  IndexRig rig({.table_postings = 256, .cache_bytes = 512 * kKiB});
  const auto expect_last_numbers = [&] {
    for (uint64_t last = rig.tail - kTags + 1; last <= rig.tail; ++last) {
      SeqNum seq;
      rig.await([&] { return rig.index->find_newest(0, tag_number(last % kTags), {}, SeqNum::max(), seq); });
      ASSERT_EQ(seq, SeqNum(last));
    }
  };
  for (int round = 0; round < 2; ++round) {
    rig.fill(kTags, [](uint64_t seq) { return seq % kTags; });
    rig.waits = 0;
    expect_last_numbers();
  }
  EXPECT_LT(rig.waits, kTags / 12);
}

TEST(IndexUnderLoad, ScansBetweenAppendsCauseFewCheckpoints) {
  IndexRig rig({.table_postings = 4096});
  for (uint64_t seq = 1; seq <= 2000; ++seq) {
    rig.index->add(0, tag_number(seq), record(seq));
    if (seq % 10 != 0) continue;
    ASSERT_EQ(rig.markers(SeqNum::max()).size(), seq);
    if (rig.index->wants_checkpoint()) rig.checkpoint();
    rig.settle();
  }
  EXPECT_THAT(rig.metric("index_checkpoints_total"), testing::AllOf(testing::Gt(1), testing::Lt(10)));
}

TEST(IndexUnderLoad, CheckpointsThatCanWaitDoNotOutrunTheMerges) {
  IndexRig rig({.table_postings = 4096});
  double most_files = 0;
  for (uint64_t seq = 0; seq < 800'000;) {
    for (const uint64_t end = seq + 1900; seq++ < end;) rig.index->add(0, tag_number(seq), record(seq));
    std::optional<TagKey> cursor = TagKey{};
    std::vector<Marker> markers;
    (void)rig.index->markers(0, SeqNum::max(), cursor, markers);
    while (!rig.index->wants_checkpoint()) rig.world.run_for(1ms);
    rig.checkpoint();
    most_files = std::max(most_files, rig.metric("index_files"));
  }
  EXPECT_LT(most_files, 45);
}

}  // namespace
}  // namespace metalog
