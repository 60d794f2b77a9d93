// Reads of records that the log's newest part has moved past.
#include "common/wire/watermark.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

// The parameter says whether relays use gateways.
class ColdFlood : public Story, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kTags = 1500;

  ColdFlood()
      : Story({.shards = 1,
               .relays = GetParam() ? 3U : 0U,
               .log = {.segment_bytes = kMiB, .recent_bytes = 64 * kKiB},
               .tuning = {.gateways_from_relays = 3}}) {
    for (size_t i = 0; i < kTags; ++i) append(text("old", i), "only", {.data = std::string(4 * kKiB, 'd')});
    append_many(tag, 40, 64 * kKiB);
    cluster.run_for(1s);
    for (const Node* follower : cluster.followers(0)) {
      cluster.drop({.types = {wire::Fetch::kType}, .to = follower->loops});
    }
    DiskOptions& disk = cluster.primary(0).disk().options;
    disk.min_latency = disk.max_latency = 300ms;
  }

  // As the real client does, it gives each attempt a short while, and then goes to the other engine.
  void replay(size_t number, size_t attempt = 0) {
    engine(attempt % 2).start(Read{.tag = text("old", number)}, 1s, [=, this](const Answer& answer) {
      if (!answer.ok()) return replay(number, attempt + 1);
      EXPECT_EQ(answer.records.size(), 1);
      finished.push_back(number);
      most_attempts = std::max(most_attempts, attempt + 1);
    });
  }

  std::vector<size_t> finished;
  size_t most_attempts = 0;
};

TEST_P(ColdFlood, IsServedOldestFirstThoughClientsRetryElsewhere) {
  for (size_t i = 0; i < kTags; ++i) {
    replay(i);
    cluster.run_for(1ms);
  }
  ASSERT_TRUE(cluster.run_until(
      "the replays", [&] { return finished.size() == kTags; }, 120s));
  EXPECT_GE(most_attempts, 3) << "the line was too short to tell";
  // Only those that load beside a read may pass it.
  size_t most_passing = 0;
  for (size_t rank = 0; rank < kTags; ++rank) {
    most_passing = std::max(most_passing, rank - std::min(rank, finished[rank]));
  }
  EXPECT_LE(most_passing, 256);
}

TEST_P(ColdFlood, AnotherTenantsReadPassesIt) {
  Client neighbour(cluster.world(), cluster.evidence(), cluster.state(), engine(0).host());
  engine(0).host().tenants[neighbour.address()] = TenantId{1};
  for (size_t i = 0; i + 1 < kTags; ++i, cluster.run_for(100us)) replay(i);
  EXPECT_EQ(neighbour.call(Read{.tag = text("old", kTags - 1)}, 60s).records.size(), 1);
  EXPECT_LE(finished.size(), kTags / 3);
  cluster.run_until(
      "the replays", [&] { return finished.size() + 1 == kTags; }, 120s);
}

TEST_P(ColdFlood, IsToldToWaitInItsClient) {
  Host& host = engine(0).host();
  Host& socket =
      cluster.world().add_host("reader", make_address(Role::kClient, 0), nullptr, {.fresh_address = true});
  Duration longest{};
  socket.on_receive = [&](Address /*from*/, const Message& message) {
    if (const auto crowded = message.as<wire::Crowded>())
      longest = std::max<Duration>(longest, 1ms * crowded->queued_ms);
  };
  socket.send(host.address(), wire::Resume{.wishes = wire::Resume::kTellCrowded});
  const auto read = [&](size_t first, size_t end) {
    for (size_t i = first; i < end; ++i, cluster.run_for(200us))
      socket.send(host.address(), wire::Read{.request = i, .limit = 1, .tag = Bytes(text("old", i))});
    cluster.run_for(3s);
  };
  read(0, 16);
  EXPECT_EQ(longest, 0s) << "a slow disk is no queue";
  read(16, 1000);
  EXPECT_GE(longest, 300ms);
  socket.crash();
}

TEST_P(ColdFlood, LeavesTheDiskSoonAfterItsCallersHaveGone) {
  Host& primary = cluster.primary(0).host();
  DiskOptions& disk = cluster.primary(0).disk().options;
  disk.min_latency = disk.max_latency = 1s;
  for (size_t i = 0; i < kTags; ++i, cluster.run_for(100us))
    engine(0).start(Read{.tag = text("old", i)}, 500ms);
  cluster.run_for(500ms);
  ASSERT_GT(primary.metric("storage_queued_fetches"), kTags / 2);
  cluster.run_for(5s);
  EXPECT_EQ(primary.metric("storage_queued_fetches"), 0);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutGateways, ColdFlood, testing::Bool());

class ColdLongTag : public Story {
 protected:
  ColdLongTag()
      : Story({.shards = 1, .log = {.segment_bytes = kMiB, .recent_bytes = 64 * kKiB, .cache_bytes = kMiB}}) {
  }
};

using ColdHerd = ColdLongTag;

TEST_F(ColdHerd, IsPassedByASmallReadAndByAScan) {
  constexpr size_t kTags = 1200;
  constexpr size_t kRecords = 4;
  append("small", "only");
  for (size_t i = 0; i < kRecords * kTags; ++i)
    append(text("old", i % kTags), text(i), {.data = std::string(4 * kKiB, 'd')});
  append_many(tag, 40, 64 * kKiB);
  cluster.run_for(1s);
  for (const Node* follower : cluster.followers(0))
    cluster.drop({.types = {wire::Fetch::kType}, .to = follower->loops});
  DiskOptions& disk = cluster.primary(0).disk().options;
  disk.min_latency = disk.max_latency = 20ms;

  size_t served = 0;
  for (size_t i = 0; i < kTags; ++i) {
    engine(0).start(Read{.tag = text("old", i * 37 % kTags)}, 60s, [&](const Answer& answer) {
      EXPECT_EQ(answer.records.size(), kRecords);
      ++served;
    });
  }
  ASSERT_TRUE(cluster.run_until(
      "the herd's beginning", [&] { return served >= kTags / 10; }, 60s));
  const Pending scan = engine(1).start(Read{.after = SeqNum(kTags), .limit = 20}, 60s);
  EXPECT_EQ(engine(1).call(Read{.tag = "small"}, 60s).records.size(), 1);
  EXPECT_EQ(engine(1).await(scan).records.size(), 20);
  EXPECT_LT(served, kTags * 3 / 4);
  EXPECT_TRUE(cluster.run_until(
      "the herd", [&] { return served == kTags; }, 60s));
}

TEST_F(ColdLongTag, WaitsOutAFloodsLineOnlyOnce) {
  constexpr size_t kLine = 1000;
  constexpr size_t kTags = 8 * kLine;
  const std::vector<SeqNum> seqs = append_many("long", 6000, 200);
  for (size_t i = 0; i < kTags; ++i) append(text("old", i), "only", {.data = std::string(2 * kKiB, 'd')});
  append_many(tag, 40, 64 * kKiB);
  cluster.run_for(1s);
  for (const Node* follower : cluster.followers(0)) {
    cluster.drop({.types = {wire::Fetch::kType}, .to = follower->loops});
  }
  DiskOptions& disk = cluster.primary(0).disk().options;
  disk.min_latency = disk.max_latency = 20ms;

  // The line stays long, since another joins it for each that is served.
  size_t started = 0;
  size_t served = 0;
  std::function<void()> replay_next = [&] {
    engine(0).start(Read{.tag = text("old", started++)}, 30s, [&](const Answer& answer) {
      EXPECT_EQ(answer.records.size(), 1);
      ++served;
      if (started < kTags) replay_next();
    });
  };
  while (started < kLine) replay_next();
  cluster.run_for(10ms);

  std::vector<SeqNum> found;
  size_t pages = 0;
  for (Read read{.tag = "long", .limit = 100'000}; found.size() < seqs.size(); ++pages) {
    const Answer page = engine(1).call(read);
    ASSERT_FALSE(page.records.empty());
    std::ranges::copy(page.seqs(), std::back_inserter(found));
    read = next_page(read, page);
  }
  EXPECT_EQ(found, seqs);
  EXPECT_GE(pages, 5) << "its pages kept the disk to themselves";
  EXPECT_LT(served, 5 * kLine);
  EXPECT_GT(served, 2 * kLine) << "the short tags got too little";
  ASSERT_TRUE(cluster.run_until(
      "the flood to end", [&] { return served == kTags; }, 30s));
}

class ColdScan : public Story {
 protected:
  ColdScan() : Story({.shards = 1, .index = {.table_postings = 4096}}) {}
};

TEST_F(ColdScan, FindsItsNextPagesLoadedAlready) {
  const std::vector<SeqNum> seqs = append_many(tag, 80, 40 * kKiB);
  const Host& primary = cluster.primary(0).host();
  const double held_before = primary.metric("storage_held_fetches_total");
  Read read{.upto = seqs.back(), .limit = 4};
  for (auto seq = seqs.begin(); seq != seqs.end(); seq += 4) {
    const Answer page = engine(1).call(read);
    ASSERT_EQ(page.seqs(), std::vector(seq, seq + 4));
    read = next_page(read, page);
    cluster.run_for(10ms);
  }
  EXPECT_LE(primary.metric("storage_held_fetches_total") - held_before, 3);
}

}  // namespace
}  // namespace metalog::sim
