// A costly pass waits until it frees more than it copies, and then reads the log once.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class CostlyPasses : public Story {
 protected:
  static constexpr size_t kTags = 300;
  static constexpr size_t kRecordBytes = 20'000;

  CostlyPasses()
      : Story({.shards = 2,
               .log = {.segment_bytes = 128 * kKiB},
               .id_grace_records = 0,
               .cheap_pass_bytes = 256 * kKiB}) {
    for (size_t i = 0; i < kTags; ++i) {
      seqs.push_back(append(name_of(i), "only",
                            {.data = std::string(kRecordBytes, 'h'), .hold = wire::HoldChange::kHold}));
    }
    trim_and_wait();
  }

  static std::string name_of(size_t index) { return text("held/", index); }
  void trim_and_wait() {
    trim(cluster.state().tail() + 1);
    cluster.run_for(20s);
  }
  // The oldest go last. Otherwise a plan made midway may take a part, and leave too short a stretch for a
  // pass.
  void release(size_t from, size_t end) {
    for (size_t i = end; i-- > from;) EXPECT_TRUE(engine(0).insist(Release{name_of(i)}).ok());
    cluster.run_for(5s);
  }
  // In records.
  double amount(Bytes metric) { return replicas_of(0)[0]->metric(metric) / kRecordBytes; }
  double copied() { return amount("storage_held_written_bytes_total"); }
  double stored() { return amount("log_stored_bytes"); }

  std::vector<SeqNum> seqs;
};

TEST_F(CostlyPasses, TakeOnlyTheStretchThatIsMostlyReleased) {
  EXPECT_EQ(copied(), 0);
  release(5, kTags / 3);
  EXPECT_LT(stored(), 0.8 * kTags);
  EXPECT_LT(copied(), 0.1 * kTags);
  cluster.power_cycle_all();
  for (const size_t i : {size_t{0}, kTags - 1}) expect_on_every_replica(name_of(i), {seqs[i]});
  release(kTags / 3, kTags);
  cluster.run_for(20s);
  EXPECT_LT(stored(), 0.1 * kTags);
}

TEST_F(CostlyPasses, CopyAllOnceMostOfTheLogIsGarbage) {
  append_many(tag, 3 * kTags / 2, kRecordBytes);
  trim_and_wait();
  EXPECT_LT(stored(), 0.2 * kTags);
}

TEST_F(CostlyPasses, DoNotWaitOnADiskThatIsHalfFull) {
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.capacity_bytes = host->disk().folder().used_bytes() + kTags * kRecordBytes / 2;
  cluster.run_for(20s);
  EXPECT_GT(copied(), 0);
}

struct IdleHeldTags : Story {
  IdleHeldTags()
      : Story({.shards = 1,
               .log = {.segment_bytes = 256 * kKiB},
               .index = {.table_postings = 8192},
               .id_grace_records = 0}) {}
};

TEST_F(IdleHeldTags, PutNoPassOffUntilTheDiskIsFull) {
  for (size_t i = 0; i < 8000; ++i) {
    engine(0).start(append_of(text("held/", i), "only", {.hold = wire::HoldChange::kHold}));
    if (i % 100 == 99) cluster.run_for(5ms);
  }
  trim(engine(0).tail() + 1);
  cluster.run_for(20s);
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.capacity_bytes = host->disk().folder().used_bytes() + 12 * kMiB;
  cluster.run_for(2s);
  for (size_t i = 0; i < 400; ++i) {
    const Answer answer = engine(0).append(tag, text(i), {.data = std::string(50'000, 'd')});
    ASSERT_TRUE(answer.ok()) << i << ": " << answer;
    if (i % 10 == 0) trim(answer.seq);
    cluster.run_for(1ms);
  }
  EXPECT_EQ(cluster.primary(0).host().metric("storage_refused_appends_total"), 0);
}

// Its records take about ten times a pass's memory.
class LargePasses : public Story {
 protected:
  static constexpr size_t kTags = 1200;
  static constexpr size_t kLongTags = 3;  // Each has several pages.
  static constexpr const char* kSecret = "a person's address";
  static constexpr const char* kLone = "a record amid garbage";

  LargePasses()
      : Story({.shards = 3,
               .log = {.segment_bytes = 128 * kKiB,
                       .recent_bytes = 256 * kKiB,
                       .cache_bytes = 64 * kKiB,
                       .scrub_bytes_per_second = 0},
               .index = {.table_postings = 2048},
               .id_grace_records = 0,
               .cheap_pass_bytes = 256 * kKiB}),
        node(*cluster.followers(0)[0]) {
    append("erased", "only", {.data = kSecret, .hold = wire::HoldChange::kHold});
    for (size_t i = 0; i < 3 * kTags; ++i) {
      const size_t index = i % 3 == 2 ? i / 3 % kLongTags : (i * 7919) % kTags;
      const std::string name = text("held/", index);
      const std::string data(400, 'h');
      seqs[name].push_back(append(name, text(i), {.data = data, .hold = wire::HoldChange::kHold}));
    }
    held_log_bytes = node.host().metric("log_stored_bytes");
    append_many(tag, 100, 20'000);
    append("lone", "only", {.data = kLone, .hold = wire::HoldChange::kHold});
    append_many(tag, 100, 20'000);
    cluster.run_for(1s);
    read_before = node.host().metric("log_disk_read_bytes_total");
  }

  void trim_all() { trim(cluster.state().tail() + 1); }
  void await_spill() {
    const Time deadline = cluster.world().now() + 20s;
    while (node.host().metric("storage_held_spilled_bytes_total") == 0 || held_files().empty()) {
      ASSERT_LT(cluster.world().now(), deadline);
      cluster.run_for(200us);
    }
  }
  std::vector<std::string> held_files() const {
    std::vector<std::string> names;
    for (const auto& [name, inode] : node.disk().folder().files()) {
      if (name.starts_with("held-")) names.push_back(name);
    }
    return names;
  }
  void expect_all_copied() {
    cluster.run_for(20s);
    EXPECT_LT(node.host().metric("log_stored_bytes"), held_log_bytes / 2);
    EXPECT_EQ(held_files().size(), cluster.state().shard_count()) << "a scratch file is left";
    for (size_t index = 1; index < kTags; index += index < kLongTags ? 1 : 97) {
      const std::string name = text("held/", index);
      EXPECT_EQ(read_from(node, name).seqs(), seqs[name]);
    }
    size_t records = 0;
    for (const wire::HeldTag& held : engine(0).held()) records += held.records;
    EXPECT_EQ(records, 3 * kTags + 2);
  }

  const Node& node;
  std::map<std::string, std::vector<SeqNum>> seqs;
  double held_log_bytes = 0;
  double read_before = 0;
};

TEST_F(LargePasses, ReadTheLogOnceForAllTheLoopsShards) {
  trim_all();
  cluster.run_for(20s);
  EXPECT_LT(node.host().metric("log_disk_read_bytes_total") - read_before, 1.3 * held_log_bytes);
  expect_all_copied();
}

TEST_F(LargePasses, DoWithoutAScratchFileThatIsDamaged) {
  trim_all();
  await_spill();
  for (const std::string& name : held_files()) {
    for (uint64_t at = 0; at < node.disk().folder().find(name)->size(); at += 1000)
      node.disk().flip_bit(name, at);
  }
  expect_all_copied();
}

TEST_F(LargePasses, BeginAgainAfterAPowerLoss) {
  trim_all();
  await_spill();
  cluster.power_cycle_all();
  expect_all_copied();
}

TEST_F(LargePasses, ThatBeginDuringAPurgeHoldItUpUntilTheirScratchFilesAreGone) {
  const wire::EraseCommand erasure{"erased", engine(0).tail()};
  DiskOptions& disk = node.disk().options;
  disk.most_files = 0;  // The purge of the log pauses, so the pass may get to the record first.
  engine(0).erase(erasure);
  cluster.run_for(100ms);
  disk.most_files = SIZE_MAX;
  for (const auto& [name, inode] : node.disk().folder().files()) {
    std::string content(inode->size(), '\0');
    inode->read(0, content);
    if (name.starts_with("segment-") && content.find(kLone) != std::string::npos) disk.hung_file = name;
  }
  trim_all();
  cluster.run_for(3s);
  EXPECT_FALSE(engine(0).erase(erasure)) << cluster.find_on_disks(kSecret);
  disk.hung_file = "";
  cluster.power_cycle_all();
  engine(0).erase_and_wait(erasure);
  EXPECT_EQ(cluster.find_on_disks(kSecret), "");
}

}  // namespace
}  // namespace metalog::sim
