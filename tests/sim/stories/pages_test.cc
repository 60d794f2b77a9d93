// A tag's page spares its cold reads most of the disk, and never changes an answer.
#include "common/wire/full_status.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class TagPages : public Story {
 protected:
  static constexpr size_t kWorkflows = 12;

  // The caches hold next to nothing, and nothing reads in the background.
  TagPages()
      : Story({.shards = 1,
               .log = {.segment_bytes = 64 * kKiB,
                       .recent_bytes = 32 * kKiB,
                       .cache_bytes = 16 * kKiB,
                       .scrub_bytes_per_second = 0},
               .index = {.table_postings = 256, .cache_bytes = 16 * kKiB},
               .id_grace_records = 0,
               .pages = {.memory_bytes = 12 * kKiB, .stripe_bytes = 32 * kKiB}}) {}

  static std::string flow(size_t index) { return text("flow", index); }
  double metric(const std::string& name) { return cluster.primary(0).host().metric(name); }

  void step(size_t index, wire::HoldChange hold = kNone) {
    const std::string id = text("step", seqs[index].size());
    seqs[index].push_back(append(flow(index), id, {.data = std::string(200, 'd'), .hold = hold}));
  }
  void burst(size_t index, size_t count, size_t data_bytes = 0) {
    const AppendOptions options{.data = std::string(data_bytes, 'd')};
    for (size_t i = 1; i < count; ++i)
      engine(0).start(append_of(flow(index), text("burst", ++bursts), options));
    append_many(flow(index), 1);
    cluster.run_for(10ms);
  }
  void let_memory_go() {
    append_many("filler", 10, 4 * kKiB);
    cluster.run_for(1s);
  }
  // Each workflow takes so many steps, whose records lie far apart.
  void run_workflows(size_t steps, wire::HoldChange first = kHold) {
    for (size_t round = 0; round < steps; ++round) {
      for (size_t i = 0; i < kWorkflows; ++i) step(i, seqs[i].empty() ? first : kNone);
      append_many("filler", 6, 4 * kKiB);
    }
    let_memory_go();
  }
  void trim_all(bool forget = false) {
    trim(cluster.state().tail() + 1, forget);
    cluster.run_for(35s);
  }

  uint64_t disk_reads_of(const Read& read, const std::vector<SeqNum>& expected) {
    const uint64_t before = cluster.primary(0).disk().counts().reads;
    EXPECT_EQ(engine(1).call(read).seqs(), expected) << read.tag;
    return cluster.primary(0).disk().counts().reads - before;
  }
  uint64_t disk_reads_to_replay(size_t index) { return disk_reads_of({.tag = flow(index)}, seqs[index]); }

  std::array<std::vector<SeqNum>, kWorkflows> seqs;
  size_t bursts = 0;
};

TEST_F(TagPages, GiveAStepOneReadAndAResumeAtMostFour) {
  run_workflows(20);
  EXPECT_LE(disk_reads_of({.tag = flow(0), .limit = 1, .backward = true}, {seqs[0].back()}), 1);
  EXPECT_LE(disk_reads_of({.tag = flow(1), .after = seqs[1][18]}, {seqs[1].back()}), 1);
  for (size_t i = 0; i < kWorkflows; ++i) EXPECT_LE(disk_reads_to_replay(i), 4);
}

TEST_F(TagPages, ServeWorkflowsThatHaveOutlivedTheRetention) {
  run_workflows(20);
  trim_all(true);
  for (size_t i = 0; i < kWorkflows / 2; ++i) EXPECT_LE(disk_reads_to_replay(i), 4);
  for (size_t i = kWorkflows / 2; i < kWorkflows; ++i)
    EXPECT_LE(disk_reads_of({.tag = flow(i), .after = seqs[i][18]}, {seqs[i].back()}), 1);
}

// The first workflow's history, of over 600 KiB, is longer than an answer, and than the memory for pages.
class LongTagPages : public TagPages {
 protected:
  static constexpr size_t kRecords = 600;
  static constexpr size_t kRecordBytes = 1100;
  // The log has over five times as many, since it has a filler between any two.
  static constexpr uint64_t kFewBytes = 2 * kRecords * kRecordBytes;

  void run_long_workflow(wire::HoldChange first, size_t large_every = SIZE_MAX) {
    for (size_t i = 1; i <= kRecords; ++i) {
      const AppendOptions options{.data = std::string(i % large_every == 0 ? 20 * kKiB : kRecordBytes, 'd'),
                                  .hold = i == 1 ? first : kNone};
      seqs[0].push_back(append(flow(0), text("step", i), options));
      append_many("filler", 1, 4 * kKiB);
    }
    let_memory_go();
  }

  // As an SDK does, in several calls that share a snapshot.
  uint64_t bytes_read_to_replay(bool backward = false) {
    const uint64_t before = cluster.primary(0).disk().counts().read_bytes;
    std::vector<SeqNum> found;
    Read read{.tag = flow(0), .upto = seqs[0].back(), .limit = 250, .backward = backward};
    while (found.size() < seqs[0].size()) {
      const std::vector<SeqNum> some = engine(1).call(read).seqs();
      if (some.empty()) break;
      found.insert(found.end(), some.begin(), some.end());
      backward ? void(read.upto = some.back() - 1) : void(read.after = some.back());
    }
    if (backward) std::ranges::reverse(found);
    EXPECT_EQ(found, seqs[0]);
    const uint64_t read_bytes = cluster.primary(0).disk().counts().read_bytes - before;
    let_memory_go();
    return read_bytes;
  }
};

TEST_F(LongTagPages, MakeTheSecondReplayCheap) {
  run_long_workflow(kNone);
  EXPECT_GT(bytes_read_to_replay(), 2 * kFewBytes);
  EXPECT_LE(bytes_read_to_replay(), kFewBytes);
}

TEST_F(LongTagPages, DoSoGoingBackwardToo) {
  run_long_workflow(kNone);
  EXPECT_GT(bytes_read_to_replay(true), 2 * kFewBytes);
  EXPECT_LE(bytes_read_to_replay(true), kFewBytes);
}

TEST_F(LongTagPages, GrowFromTheNewestRecordPastLargeOnes) {
  run_long_workflow(kHold, 150);
  trim(seqs[0][10]);
  disk_reads_of({.tag = flow(0), .limit = 1, .backward = true}, {seqs[0].back()});
  bytes_read_to_replay();
  EXPECT_LE(bytes_read_to_replay(), kFewBytes + 4 * (40 * kKiB));
}

TEST_F(LongTagPages, KeepWhatTheyHaveWhenTheyFallFarBehind) {
  run_long_workflow(kNone);
  bytes_read_to_replay();
  const double begun = metric("storage_pages_begun_total");
  burst(0, 300);
  let_memory_go();
  std::ranges::copy(engine(1).read(flow(0), seqs[0].back()).seqs(), std::back_inserter(seqs[0]));
  ASSERT_EQ(seqs[0].size(), kRecords + 300);
  EXPECT_LE(bytes_read_to_replay(), kFewBytes);
  EXPECT_EQ(metric("storage_pages_begun_total"), begun);
}

TEST_F(TagPages, ComeToAnUnheldTagWithItsFirstColdRead) {
  run_workflows(20, kNone);
  EXPECT_GT(disk_reads_to_replay(0), 10);
  EXPECT_EQ(metric("storage_page_answers_total"), 0);
  for (size_t i = 1; i < kWorkflows; ++i) disk_reads_to_replay(i);
  EXPECT_LE(disk_reads_to_replay(0), 2);
  EXPECT_EQ(metric("storage_page_answers_total"), 1);

  trim(seqs[0][10]);
  EXPECT_EQ(engine(1).read(flow(0)).error, ErrorCode::kTrimmed);
  disk_reads_of({.tag = flow(0), .after = seqs[0][9]}, {seqs[0].begin() + 10, seqs[0].end()});
  trim_all(true);
  EXPECT_THAT(engine(1).read(flow(1)).seqs(), IsEmpty());
  EXPECT_EQ(engine(1).read(flow(2), seqs[2][5]).error, ErrorCode::kTrimmed);
}

TEST_F(TagPages, KeepNothingThatAReleaseHasGivenUp) {
  run_workflows(10);
  trim_all();
  const SeqNum tail = cluster.state().tail();
  ASSERT_TRUE(engine(0).insist(Release{flow(0), std::nullopt, tail}).ok());
  ASSERT_TRUE(engine(0).insist(Release{flow(1), seqs[1][5], tail}).ok());
  step(2, kRelease);
  trim_all();
  for (size_t i = 0; i < 3; ++i) EXPECT_EQ(engine(1).read(flow(i)).error, ErrorCode::kTrimmed);
  disk_reads_of({.tag = flow(1), .after = seqs[1][4]}, {seqs[1].begin() + 5, seqs[1].end()});
}

// An SDK reads from the beginning, and then backward in ever smaller pages until one doesn't fail.
TEST_F(TagPages, LeadAResumeToItsCheckpoint) {
  run_workflows(3);
  for (size_t i = 0; i < kWorkflows; ++i) {
    step(i, kHold);
    ASSERT_TRUE(engine(0).insist(Release{flow(i), seqs[i].back(), seqs[i].back()}).ok());
  }
  run_workflows(19);
  trim_all();
  for (size_t i = 0; i < kWorkflows; ++i) {
    const uint64_t before = cluster.primary(0).disk().counts().reads;
    EXPECT_EQ(engine(1).read(flow(i)).error, ErrorCode::kTrimmed);
    EXPECT_EQ(engine(1).call(Read{.tag = flow(i), .limit = 32, .backward = true}).error, ErrorCode::kTrimmed);
    EXPECT_EQ(engine(1).call(Read{.tag = flow(i), .limit = 20, .backward = true}).records.size(), 20);
    EXPECT_EQ(engine(1).read(flow(i), seqs[i][3] - 1).records.size(), 20);
    EXPECT_LE(cluster.primary(0).disk().counts().reads - before, 4);
  }
}

TEST_F(TagPages, LoseAnErasedRecordOfAnotherTag) {
  run_workflows(3);
  const std::string secret = "the customer's address";
  for (size_t i = 0; i < kWorkflows; ++i)
    seqs[i].push_back(append("customer", text(i), {.data = secret, .also = {flow(i)}}));
  run_workflows(10);
  disk_reads_to_replay(0);
  engine(0).erase_and_wait({"customer", cluster.state().tail()});
  EXPECT_EQ(cluster.find_on_disks(secret), "");
  for (size_t i = 0; i < kWorkflows; ++i) EXPECT_EQ(engine(1).read(flow(i)).records.at(3).id, kErasedId);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.find_on_disks(secret), "");
}

TEST_F(TagPages, AreWarmAfterAPowerCutOfAllNodes) {
  run_workflows(20);
  cluster.run_for(2s);
  step(0);
  const Node& warm = cluster.primary(0);
  cluster.power_cycle_all();
  cluster.settle();
  make_primary(0, warm);  // So few pages don't sway the choice.
  cluster.settle();
  cluster.run_for(1s);
  for (size_t i = 0; i < kWorkflows; ++i) EXPECT_LE(disk_reads_to_replay(i), i == 0 ? 8 : 4) << i;
}

TEST_F(TagPages, ThatARestartHasLeftBehindAreFilledWhileTheDiskIsIdle) {
  run_workflows(17);
  cluster.run_for(2s);
  for (size_t round = 0; round < 3; ++round) {
    for (size_t i = 0; i < kWorkflows; ++i) step(i);
  }
  const Node& warm = cluster.primary(0);
  cluster.power_cycle_all();
  cluster.settle();
  make_primary(0, warm);
  let_memory_go();
  cluster.run_for(2s);
  EXPECT_EQ(warm.host().metric("storage_pages"), kWorkflows);
  EXPECT_EQ(warm.host().metric("storage_pages_behind"), 0);
}

TEST_F(TagPages, FromBeforeAPurgeAreDeletedIfTheyArePutBack) {
  const std::string secret = "the customer's address";
  append("customer", "address", {.data = secret, .hold = kHold});
  run_workflows(3);
  cluster.run_for(2s);
  Host& host = cluster.primary(0).host();
  const Folder old = host.disk().backup();
  engine(0).erase_and_wait({"customer", cluster.state().tail()});
  host.crash();
  for (const auto& [name, inode] : old.files()) {
    if (name.starts_with("page")) host.disk().put_back({name, inode});
  }
  ASSERT_THAT(host.disk().folder().file_with(secret), testing::StartsWith("pages-"));
  host.boot();
  cluster.settle();
  EXPECT_EQ(cluster.find_on_disks(secret), "");
}

TEST_F(TagPages, ShowInTheStatusAndAreGoneBeforeAnAppendIsRefused) {
  const auto page_bytes = [&] {
    return wire::FullStatus::from(engine(0).insist(wire::FullStatus::command()).text)->page_bytes;
  };
  run_workflows(20);
  cluster.run_for(2s);
  EXPECT_GT(page_bytes(), 20 * kWorkflows * 200);
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.capacity_bytes = host->disk().folder().used_bytes() + 2 * kMiB;
  cluster.run_for(2s);
  const AppendOptions large{.data = std::string(10 * kKiB, 'f')};
  for (size_t i = 0; engine(0).call(append_of("filler", text("large", i), large)).ok(); ++i)
    cluster.run_for(10ms);
  for (Host* host : cluster.hosts(Role::kStorage)) EXPECT_EQ(host->metric("storage_page_files"), 0);
  cluster.run_for(3s);
  EXPECT_EQ(page_bytes(), 0);
  for (size_t i = 0; i < kWorkflows; ++i) disk_reads_to_replay(i);
}

TEST_F(TagPages, OutlastTheirFilesWhileTheirWorkflowSleeps) {
  run_workflows(20);
  for (size_t round = 0; round < 200; ++round) {
    for (size_t i = 1; i < kWorkflows; ++i) {
      step(i, round % 10 == 9 ? kRelease : kHold);
      disk_reads_to_replay(i);
    }
    cluster.run_for(100ms);
  }
  EXPECT_GT(metric("storage_pages_cleaned_total"), 0);
  EXPECT_LT(metric("storage_page_bytes"), metric("storage_page_written_bytes_total") / 3);
  EXPECT_LE(disk_reads_to_replay(0), 4);
}

TEST_F(TagPages, CostNothingForAWorkflowThatEndsInMemory) {
  for (size_t i = 0; i < kWorkflows; ++i) {
    for (const wire::HoldChange hold : {kHold, kNone, kRelease}) step(i, hold);
    disk_reads_to_replay(i);
    append_many("filler", 2, 4 * kKiB);
  }
  EXPECT_EQ(metric("storage_pages_begun_total"), 0);
}

TEST_F(TagPages, LetGoOfATagThatIsOnlyAppendedTo) {
  run_workflows(1);
  ASSERT_EQ(metric("storage_pages"), kWorkflows);
  for (size_t round = 0; round < 100; ++round) burst(0, 100, 200);
  cluster.run_for(1s);
  EXPECT_EQ(metric("storage_pages"), kWorkflows - 1);
}

}  // namespace
}  // namespace metalog::sim
