// An append leaves its tag's page alone. The page catches up once, before the record leaves memory.
#include "server/storage/pages/mirror_messages.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class LazyPages : public Story {
 protected:
  static constexpr size_t kFlows = 20;
  static constexpr size_t kRecentBytes = 256 * kKiB;

  // No page stays in memory, and each answer from one is compared with the log's.
  LazyPages()
      : Story({.storage_nodes = 6,
               .log = {.segment_bytes = 64 * kKiB,
                       .recent_bytes = kRecentBytes,
                       .cache_bytes = 16 * kKiB,
                       .scrub_bytes_per_second = 0},
               .index = {.table_postings = 256, .cache_bytes = 16 * kKiB},
               .pages = {.memory_bytes = 1, .stripe_bytes = 32 * kKiB, .checks_every_answer = true}}) {
    for (size_t i = 0; i < kFlows; ++i) flows.push_back(cluster.tag_on(0, text("flow", i)));
    for (const std::string& flow : flows) step(flow, wire::HoldChange::kHold);
    step(busy, wire::HoldChange::kHold);
    append_many(tag, 2 * kRecentBytes / (4 * kKiB), 4 * kKiB);
    cluster.run_for(3s);
  }

  static double metric(const Node& node, const std::string& name) { return node.host().metric(name); }
  double metric(const std::string& name) { return metric(cluster.primary(0), name); }

  void step(const std::string& flow, wire::HoldChange hold = wire::HoldChange::kNone) {
    seqs[flow].push_back(
        append(flow, text(seqs[flow].size()), {.data = std::string(100, 'd'), .hold = hold}));
  }
  void step_all(size_t rounds) {
    for (size_t round = 0; round < rounds; ++round) {
      for (const std::string& flow : flows) step(flow);
    }
  }
  // A quiet loop would write all pages, and a tag with a page that gains records keeps it from being one.
  void stay_busy_for(Duration time) {
    for (const Time end = cluster.world().now() + time; cluster.world().now() < end; cluster.run_for(100ms))
      step(busy);
  }
  void let_memory_go() {
    for (size_t added = 0; added < 2 * kRecentBytes; added += 32 * kKiB) {
      append_many(tag, 8, 4 * kKiB);
      step(busy);
    }
  }
  // Appends go on meanwhile, or the new primary would find its loop quiet.
  void hand_over_to(const Node& node) {
    std::vector<Host*> others = replicas_of(0);
    std::erase(others, &node.host());
    const size_t filter = cluster.drop({.types = {wire::Report::kType}, .from = others});
    for (int tries = 0; tries < 100 && &cluster.primary(0) != &node; ++tries) {
      engine(0).start(append_of(busy, text("busy", ++busy_ids), {}));
      cluster.run_for(50ms);
    }
    network().remove_filter(filter);
    ASSERT_EQ(&cluster.primary(0), &node);
  }
  void expect_replays_from_pages() {
    const double answers = metric("storage_page_answers_total");
    restart_engine(1);
    for (const std::string& flow : flows) EXPECT_EQ(engine(1).read(flow).seqs(), seqs[flow]) << flow;
    EXPECT_EQ(metric("storage_page_answers_total") - answers, kFlows);
  }
  Node& successor() {
    return *std::ranges::max(cluster.followers(0), {},
                             [](const Node* node) { return metric(*node, "storage_pages"); });
  }

  std::vector<std::string> flows;
  const std::string busy = cluster.tag_on(0, "busy");
  size_t busy_ids = 0;
  std::map<std::string, std::vector<SeqNum>> seqs;
};

TEST_F(LazyPages, AreLoadedAndWrittenOnceForAllThatATagGainsInMemory) {
  const double written = metric("storage_pages_written_total");
  const double loaded = metric("storage_page_reads_total");
  for (size_t round = 0; round < 5; ++round) {
    step_all(1);
    stay_busy_for(1s);
  }
  EXPECT_EQ(metric("storage_pages_written_total"), written);
  EXPECT_EQ(metric("storage_page_reads_total"), loaded);

  const double log_reads = metric("log_disk_reads_total");
  let_memory_go();
  EXPECT_LE(metric("storage_pages_behind"), 1);
  EXPECT_LT(metric("storage_pages_written_total") - written, kFlows + 10);
  EXPECT_EQ(metric("log_disk_reads_total"), log_reads);
  expect_replays_from_pages();
}

TEST_F(LazyPages, CatchUpOnANewPrimaryBeforeTheirRecordsLeaveItsMemory) {
  step_all(5);
  const Node& next = successor();
  cluster.primary(0).power_loss();
  hand_over_to(next);
  ASSERT_GE(metric("storage_pages_behind"), kFlows);
  const double log_reads = metric("log_disk_reads_total");
  let_memory_go();
  ASSERT_EQ(&cluster.primary(0), &next);
  EXPECT_LE(metric("storage_pages_behind"), 1);
  EXPECT_EQ(metric("log_disk_reads_total"), log_reads);
  expect_replays_from_pages();
}

TEST_F(LazyPages, CatchUpAfterABootThoughTheLoopIsNeverQuiet) {
  step_all(5);
  stay_busy_for(2s);
  ASSERT_GE(metric("storage_pages_behind"), kFlows);
  const Node& warm = cluster.primary(0);
  cluster.power_cycle_all();
  step(busy);
  hand_over_to(warm);  // So few pages don't sway the choice.
  let_memory_go();
  ASSERT_EQ(metric("storage_pages"), kFlows + 1);
  EXPECT_LE(metric("storage_pages_behind"), kFlows / 4);
  expect_replays_from_pages();
}

// The link's record has the lower number, but comes after the other.
TEST_F(LazyPages, MissNoRecordThatALinkBringsLate) {
  const std::string& flow = flows[0];
  const Offset length = shard(0).ordered.length;
  const size_t stall = cluster.drop({.types = {storage::LinkAdded::kType}});
  const Pending linked = engine(0).start(append_of(other_tag, "linked", {.also = {flow}}));
  cluster.run_until("the link", [&] { return shard(0).ordered.length > length; });
  const size_t deafness = cluster.hold({.types = {wire::Update::kType}, .to = replicas_of(0)});
  network().remove_filter(stall);
  cluster.run_until("the link's record", [&] { return shard(1).ordered.records > Ordinal(); });
  const Pending later = engine(0).start(append_of(flow, "later"));
  cluster.run_until("the later record", [&] { return shard(0).ordered.length > length + 1; });
  network().remove_filter(deafness);
  network().release_held();
  for (const Pending& call : {linked, later}) seqs[flow].push_back(engine(0).await(call).seq);
  ASSERT_TRUE(std::ranges::is_sorted(seqs[flow]));
  let_memory_go();
  expect_replays_from_pages();
}

// The first primary has seen its own heads whole, and then gets the successor's, which lack a round.
TEST_F(LazyPages, MissNoRecordThatAnotherPrimarysOlderPagesLack) {
  const Node& first = cluster.primary(0);
  const Node& next = successor();
  const size_t filter = cluster.drop({.types = {storage::PageRound::kType}});
  step_all(1);
  // The next round of healing is then seconds away.
  ASSERT_TRUE(cluster.run_until("healing", [&] { return metric("storage_pages_behind") == 0; }));
  step_all(1);
  hand_over_to(next);
  network().remove_filter(filter);
  const auto live_bytes = [](const Node& node) { return metric(node, "storage_page_live_bytes"); };
  ASSERT_GT(live_bytes(first), live_bytes(next));
  for (int tries = 0; tries < 50 && live_bytes(first) != live_bytes(next); ++tries) stay_busy_for(100ms);
  ASSERT_EQ(live_bytes(first), live_bytes(next));
  ASSERT_GE(metric("storage_pages_behind"), kFlows);
  next.power_loss();
  hand_over_to(first);
  let_memory_go();
  expect_replays_from_pages();
}

}  // namespace
}  // namespace metalog::sim
