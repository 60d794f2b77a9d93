// Numbers past 32 bits, a huge cut, and more cold reads than the disks can take.
#include "sim/stories/story.h"
#include "support/aged_disk.h"

namespace metalog::sim {
namespace {

constexpr uint64_t kTwoTo32 = uint64_t{1} << 32;

// The first shard has had this many records, and the other none.
class AgedShard : public Story, public testing::WithParamInterface<uint64_t> {
 protected:
  AgedShard() {
    const auto files = aged_files(cluster.world(), {GetParam(), 0});
    for (const Node* node : cluster.nodes(Role::kStorage)) {
      node->wipe();
      for (const auto& [name, content] : files) {
        const auto file = node->disk().open(name, {.create = true});
        CHECK(file && (*file)->write(0, content) && (*file)->sync() && node->disk().sync_folder());
      }
      node->boot();
    }
    cluster.run_until("the old records' cut", [&] { return cluster.state().tail() == SeqNum(GetParam()); });
    trim(SeqNum(GetParam() + 1));
  }

  // The checker never saw the old records. It must miss exactly those, and find nothing else.
  void TearDown() override {
    EXPECT_THAT(
        cluster.verdict(),
        testing::AllOf(testing::StartsWith(text("Breach of dense numbering: ", GetParam(), " numbers")),
                       testing::EndsWith("\nBreaches: 1\n")));
  }
};

TEST_P(AgedShard, NumbersAndOffsetsPassThirtyTwoBitsBesideAnEmptyShard) {
  const SeqNum start(GetParam());
  std::vector<SeqNum> seqs;
  for (uint64_t i = 1; i <= 200; ++i) {
    if (i == 120) fail_over(0);
    const SeqNum last = seqs.empty() ? SeqNum() : seqs.back();
    seqs.push_back(append(i % 2 == 0 ? tag : other_tag, text(i),
                          {std::string(1000, 'd'), {i % 2 == 0 ? other_tag : tag}, last}));
    ASSERT_EQ(seqs.back(), start + i);
  }
  cluster.power_cycle_all();
  EXPECT_EQ(engine(1).read("", start).seqs(), seqs);
  EXPECT_EQ(append(tag, "100", {std::string(1000, 'd'), {other_tag}}), start + 100);
  cluster.storage(0).wipe();
  cluster.storage(0).boot();
  expect_on_every_replica(tag, seqs);
  expect_on_every_replica(other_tag, seqs);

  trim(start + 201);
  cluster.run_for(5s);
  EXPECT_EQ(engine(1).read(tag).error, ErrorCode::kTrimmed);
  EXPECT_EQ(append(tag, "next", {.if_last = start + 200}), start + 201);
}

INSTANTIATE_TEST_SUITE_P(Large, AgedShard, testing::Values(kTwoTo32 - 50, 200 * kTwoTo32));

class HugeCut : public Story {
 protected:
  HugeCut()
      : Story({.shards = 25,
               .log = {},
               .index = {.table_postings = 1 << 18},
               .engine_memory_bytes = 256 * kMiB,
               .tuning = {.most_credit_bytes = 64 * kMiB}}) {}
};

TEST_F(HugeCut, AMillionRecordsAreNumberedAtOnce) {
  constexpr uint64_t kBatches = 1000;
  const size_t filter = cluster.drop({.types = {wire::Report::kType}});
  std::vector<std::pair<std::string, Pending>> batches;
  while (batches.size() < kBatches) {
    Append batch{.tag = cluster.tag_on(batches.size() % 25, text(batches.size(), '/'))};
    while (batch.records.size() < kMaxAppendRecords) batch.records.push_back({text(batch.records.size())});
    batches.emplace_back(batch.tag, engine(batches.size() % 2).start(batch));
  }
  cluster.run_for(30ms);
  network().remove_filter(filter);
  cluster.run_until("a cut", [&] { return cluster.state().tail() > SeqNum(); });
  EXPECT_EQ(cluster.state().tail(), SeqNum(1'000'000));

  std::map<SeqNum, std::string> tags;
  for (const auto& [its_tag, pending] : batches) tags[engine(0).await(pending).seq] = its_tag;
  ASSERT_EQ(tags.size(), kBatches);
  cluster.power_cycle_all();
  for (const SeqNum first : {SeqNum(1), SeqNum(500'001), SeqNum(999'001)}) {
    const std::vector<SeqNum> seqs = engine(1).read(tags[first]).seqs();
    ASSERT_EQ(seqs.size(), kMaxAppendRecords);
    EXPECT_EQ(seqs.front(), first);
  }
  EXPECT_EQ(engine(1).read("", SeqNum(997'500)).seqs().size(), 2500);
}

class ColdReads : public Story {
 protected:
  static constexpr size_t kTags = 2000;

  ColdReads()
      : Story({.log = {.segment_bytes = 64 * kKiB, .recent_bytes = 64 * kKiB, .cache_bytes = 64 * kKiB}}) {
    for (size_t i = 0; i < kTags; ++i) append(text(i), "first", {.data = std::string(8000, 'd')});
    for (const Node* node : cluster.nodes(Role::kStorage)) {
      node->disk().options.min_latency = node->disk().options.max_latency = 10ms;
    }
  }

  double disk_read_bytes() {
    double total = 0;
    for (Host* host : cluster.hosts(Role::kStorage)) total += host->metric("log_disk_read_bytes_total");
    return total;
  }
};

TEST_F(ColdReads, AFloodIsReadAboutOnceAndDelaysNoWarmRead) {
  std::vector<Pending> reads;
  reads.reserve(kTags);
  for (size_t i = 0; i < kTags; ++i) reads.push_back(engine(1).start(Read{.tag = text(i * 7 % kTags)}));
  cluster.run_for(200ms);
  const Time began = cluster.world().now();
  EXPECT_THAT(engine(1).read(tag).seqs(), IsEmpty());
  EXPECT_LT(cluster.world().now() - began, 5ms);
  EXPECT_GT(engine(1).in_flight(), 300);

  for (const Pending& read : reads) EXPECT_EQ(engine(1).await(read).seqs().size(), 1);
  // A record touches three blocks.
  EXPECT_LT(disk_read_bytes(), 2 * kTags * 3 * kBlockBytes);
}

}  // namespace
}  // namespace metalog::sim
