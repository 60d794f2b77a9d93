// A read that can't get on says so, and holds up no read that could.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

// `tag` is on shard 0 and `other_tag` on shard 1, and each has storage nodes of its own.
class StuckReads : public Story {
 protected:
  static constexpr size_t kRecords = 40;
  static constexpr size_t kRecordBytes = 20'000;

  StuckReads() : Story({.storage_nodes = 6, .engine_memory_bytes = 64 * kMiB}) {}

  void cut_off_engine(std::vector<Host*> from) {
    cluster.drop({.from = std::move(from), .to = {&engine(0).host()}});
  }
  std::vector<Pending> start_sleepers() {
    const SeqNum tail = engine(0).tail();
    return {engine(0).start(Read{.tag = tag, .after = tail, .wait = 60s}, 1s),
            engine(0).start(Read{.after = tail, .wait = 60s}, 1s)};
  }
  void expect_refusals(const std::vector<Pending>& reads) {
    cluster.run_for(4s);
    for (const Pending& read : reads) EXPECT_EQ(read->error, ErrorCode::kUnavailable) << *read;
  }

  void fill_both_shards() {
    for (size_t i = 0; i < kRecords; ++i) {
      for (const std::string& each : {other_tag, tag}) append_many(each, 1, kRecordBytes);
    }
  }
  // A client has no more than half of the permits, so these are all that it can get.
  void expect_large_page_beside(const Read& stuck) {
    std::vector<Pending> reads(100);
    for (Pending& read : reads) read = engine(0).start(stuck, 60s);
    cluster.run_for(1s);
    EXPECT_FALSE(reads.back()->ok());
    EXPECT_EQ(engine(0).call(Read{.tag = tag}, 2s).records.size(), kRecords);
    network().remove_filter(outage_);
    for (const Pending& read : reads) {
      const Answer page = engine(0).await(read);
      EXPECT_TRUE(!page.records.empty() || page.error == ErrorCode::kOverloaded) << page;
    }
  }

  size_t outage_ = 0;
};

TEST_F(StuckReads, SleepersAreRefusedWhenTheirEngineIsCutOff) {
  const std::vector<Pending> reads = start_sleepers();
  cluster.run_for(20s);
  for (const Pending& read : reads) EXPECT_FALSE(read->arrived);
  cut_off_engine(cluster.hosts(Role::kSequencer));
  expect_refusals(reads);
}

TEST_F(StuckReads, SleepersStayWhileBarriersAreOnlySlow) {
  const std::vector<Pending> reads = start_sleepers();
  cluster.run_for(1s);
  const size_t slow = cluster.hold({.types = {wire::BarrierReply::kType}, .to = {&engine(0).host()}});
  cluster.run_for(5s);
  network().remove_filter(slow);
  network().release_held();
  const SeqNum seq = append(tag, "awaited");
  for (const Pending& read : reads) EXPECT_THAT(engine(0).await(read).seqs(), ElementsAre(seq));
}

TEST_F(StuckReads, TheirWaitIsNotForABarrier) {
  const SeqNum tail = engine(0).tail();
  cut_off_engine(cluster.hosts(Role::kSequencer));
  expect_refusals({engine(0).start(Read{.tag = tag, .after = tail, .wait = 60s}, 1s),
                   engine(0).start(Read{.after = tail, .wait = 60s}, 1s)});
}

TEST_F(StuckReads, NorForAShard) {
  const std::vector<Pending> reads = start_sleepers();
  cluster.run_for(20s);
  cut_off_engine(cluster.hosts(Role::kStorage));
  EXPECT_TRUE(engine(1).append(tag, "awaited").ok());
  expect_refusals(reads);
}

TEST_F(StuckReads, ScansThatWaitForASilentShardHoldNoPermit) {
  fill_both_shards();
  EXPECT_EQ(engine(0).read("").records.size(), 2 * kRecords);
  outage_ = cluster.drop({.types = {wire::FetchReply::kType}, .from = replicas_of(1)});
  expect_large_page_beside(Read{});
}

TEST_F(StuckReads, NorDoReadsByTagWhoseShardFellSilentAfterItsFirstAnswer) {
  fill_both_shards();
  const Time silent_from = cluster.world().now() + 10ms;
  const Match is_reply{.types = {wire::FetchReply::kType}, .from = replicas_of(1)};
  outage_ = network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    const bool is_lost =
        message.body.size() > kRecords * kRecordBytes / 2 || cluster.world().now() > silent_from;
    return is_reply(from, to, message) && is_lost ? Treatment::kDrop : Treatment::kDeliver;
  });
  expect_large_page_beside(Read{.tag = other_tag});
}

TEST_F(StuckReads, AFloodOfScansWaitsInTheEngine) {
  fill_both_shards();
  const Read first_record{.limit = 1, .prefix = "t"};
  EXPECT_EQ(engine(0).call(first_record).records.size(), 1);
  std::set<uint64_t> asked;
  const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
    message.for_each<wire::Fetch>([&](const wire::Fetch& fetch) { asked.insert(fetch.route.token); });
    return message.type == wire::FetchReply::kType ? Treatment::kDrop : Treatment::kDeliver;
  });
  std::vector<Pending> scans(200);
  for (Pending& scan : scans) scan = engine(0).start(first_record);
  cluster.run_for(50ms);
  // Each has a replica read most of a mebibyte.
  EXPECT_THAT(asked.size(), testing::AllOf(testing::Gt(0), testing::Lt(32)));
  network().remove_filter(filter);
  for (const Pending& scan : scans) EXPECT_EQ(engine(0).await(scan).records.size(), 1);
}

}  // namespace
}  // namespace metalog::sim
