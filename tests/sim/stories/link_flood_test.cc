// Many loaders send batches whose records have tags on other shards.
#include <set>

#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class LinkFlood : public Story {
 protected:
  static constexpr size_t kRecords = 500;

  explicit LinkFlood(size_t engines = 6) : Story(large_cluster(engines, 0)) {
    for (Host* host : cluster.hosts(Role::kStorage)) host->options.message_cost = 20us;
  }

  // Each record has a further tag on each of these shards.
  Pending load(size_t loader, ShardId home, const std::vector<ShardId>& others) {
    Append batch{cluster.tag_on(home, text("loader/", loader, '/'))};
    for (size_t i = 0; i < kRecords; ++i) {
      NewRecord& record = batch.records.emplace_back(NewRecord{text(i)});
      for (const ShardId other : others) record.also.push_back(cluster.tag_on(other, text(i, '/')));
    }
    return engine(loader % 6).start(batch);
  }
  double total(Bytes metric) {
    double sum = 0;
    for (const Host* host : cluster.hosts(Role::kStorage)) sum += host->metric(metric);
    return sum;
  }

  bool stalled = true;
};

TEST_F(LinkFlood, BatchesTakeTurnsAndASingleRecordPassesThem) {
  std::vector<Pending> batches;
  for (size_t loader = 0; loader < 96; ++loader) {
    const auto shard = [&](size_t step) { return static_cast<ShardId>((loader / 6 + step) % 6); };
    batches.push_back(load(loader, shard(0), {shard(1), shard(2), shard(3)}));
  }
  cluster.run_for(100ms);
  const Time began = cluster.world().now();
  EXPECT_TRUE(engine(0).append(tag, "bystander", {.also = {other_tag}}).ok());
  EXPECT_LT((cluster.world().now() - began) / 1ms, 200);
  EXPECT_GT(total("storage_queued_batches"), 0);

  for (const Pending& batch : batches) EXPECT_TRUE(engine(0).await(batch).ok());
  EXPECT_EQ(total("storage_links_total"), 96 * 3 * kRecords + 1);
  for (ShardId id = 0; id < 6; ++id) EXPECT_EQ(shard(id).epoch, Epoch(1));
}

TEST_F(LinkFlood, BatchesThatWaitForAPausedShardHoldUpNoOthers) {
  for (const Address replica : shard(1).replicas) cluster.host_at(replica).pause();
  const std::vector<Pending> stuck{load(0, 0, {1, 2}), load(1, 0, {1, 2})};
  cluster.run_for(100ms);
  const Time began = cluster.world().now();
  EXPECT_TRUE(engine(0).await(load(2, 0, {2, 4})).ok());
  EXPECT_LT((cluster.world().now() - began) / 1ms, 200);
  for (const Address replica : shard(1).replicas) cluster.host_at(replica).resume();
  for (const Pending& batch : stuck) EXPECT_TRUE(engine(0).await(batch).ok());
}

// An engine's credit is for some 60 such appends, so it takes many engines to have them all pending.
class LinkFloodOfManyEngines : public LinkFlood {
 protected:
  static constexpr size_t kEngines = 48;

  LinkFloodOfManyEngines() : LinkFlood(kEngines) {}
};

TEST_F(LinkFloodOfManyEngines, AShardWithManyPendingLinkedRecordsIsOrderedInParts) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->options.message_cost = {};
  size_t longest_bytes = 0;
  network().add_filter([&](const Host&, const Host&, const Message& message) {
    for (const wire::ShardReport& report : message.as<wire::Report>().value_or(wire::Report{}).shards)
      longest_bytes = std::max(longest_bytes, report.linked.size());
    // Shard 0's records wait for a cut, while their links get theirs.
    const bool is_entries = std::ranges::count(kEntries, message.type) > 0;
    return stalled && is_entries && metalog::load<ShardId>(message.body.data()) == 0 ? Treatment::kDrop
                                                                                     : Treatment::kDeliver;
  });
  std::vector<std::string> also;
  for (ShardId id = 1; id < 6; ++id) also.push_back(cluster.tag_on(id));
  std::vector<Pending> appends;
  for (size_t i = 0; i < 2400; ++i) {
    appends.push_back(engine(i % kEngines).start(append_of(tag, text(i), {.also = also})));
    if (i % 24 == 0) cluster.run_for(1ms);
  }
  cluster.run_for(10ms);
  EXPECT_EQ(cluster.primary(0).host().metric("storage_appended_records_total"), appends.size());
  stalled = false;
  for (const Pending& pending : appends) ASSERT_TRUE(engine(0).await(pending).ok());
  EXPECT_EQ(engine(0).read(also.back()).records.size(), appends.size());
  EXPECT_GT(longest_bytes, 4096 * 4);
  EXPECT_LT(longest_bytes, 8192 * 4);  // All 12,000 links would take 48,000.
}

TEST_F(LinkFlood, LostHintsBringNoLastingStormOfQuestions) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->options.message_cost = 100us;
  Load steps(cluster);
  steps.shape = [](size_t step) {
    return append_of(text(step), "only", {.also = {text("a/", step), text("b/", step), text("c/", step)}});
  };
  const size_t filter = cluster.drop({.types = {wire::HintsUp::kType}});
  steps.run_for(1s, 2);
  network().remove_filter(filter);
  steps.run_for(3s, 2);
  EXPECT_LT(steps.unfinished(), 200);
  steps.finish();
}

TEST_F(LinkFlood, ALeaderThatRebootsAndLeadsAgainLeavesNoLinkAsking) {
  size_t questions = 0;
  network().add_filter([&](const Host&, const Host&, const Message& message) {
    questions += message.type == storage::AskEnded::kType ? 1 : 0;
    return Treatment::kDeliver;
  });
  for (int i = 0; i < 20; ++i) {
    for (const Node* node : cluster.nodes(Role::kSequencer)) node->power_loss();
    for (const Node* node : cluster.nodes(Role::kSequencer)) node->boot();
    append(tag, text("plain", i));
    cluster.run_for(20ms);
    append(tag, text("linked", i), {.also = {other_tag}});
    cluster.run_for(100ms);
  }
  EXPECT_EQ(questions, 0);
}

TEST_F(LinkFlood, ALinkThatIsEarlyForANewPrimaryIsSoonSentAgain) {
  std::vector<Host*> replicas;
  for (const Address replica : shard(1).replicas) replicas.push_back(&cluster.host_at(replica));
  const size_t filter = cluster.hold({.types = {wire::Update::kType}, .to = replicas});
  const Epoch epoch = shard(1).epoch;
  cluster.primary(1).host().stop();
  cluster.run_until("a new primary", [&] { return shard(1).epoch > epoch; });
  cluster.run_for(1ms);
  const Pending linked = engine(0).start(append_of(tag, "early", {.also = {cluster.tag_on(1)}}));
  cluster.run_for(2ms);
  network().remove_filter(filter);
  network().release_held();
  cluster.run_for(50ms);
  EXPECT_TRUE(linked->ok());
}

// Any one of these links is more than a loop may have unsynced.
struct LargeLinks : Story {
  static constexpr ShardId kShards = 8;

  LargeLinks() : Story({.shards = kShards}) {
    for (const Node* node : cluster.nodes(Role::kStorage))
      node->disk().options.min_latency = node->disk().options.max_latency = 20ms;
  }

  Pending start_at(ShardId home) {
    AppendOptions options{std::string(100'000, 'd')};
    for (ShardId id = 0; id < kShards; ++id) options.also.push_back(cluster.tag_on(id, "also/"));
    return engine(0).start(append_of(cluster.tag_on(home), "large", options));
  }
};

TEST_F(LargeLinks, AnAppendIsNotRefusedForItsOwnLoad) { EXPECT_TRUE(engine(0).await(start_at(0)).ok()); }

TEST_F(LargeLinks, AnAppendThatHasALinkWaitsForRoomForTheRest) {
  std::set<ShardId> linked;
  network().add_filter([&](const Host&, const Host&, const Message& message) {
    const auto added = message.as<storage::LinkAdded>();
    if (added && added->status == wire::AppendStatus::kAppended) linked.insert(added->home);
    return Treatment::kDeliver;
  });
  const std::vector<Pending> appends{start_at(0), start_at(1), start_at(2), start_at(3)};
  size_t landed = 0;
  for (ShardId home = 0; home < 4; ++home) {
    const bool ok = engine(0).await(appends[home]).ok();
    landed += ok ? 1 : 0;
    // A new primary knows nothing of the attempt.
    EXPECT_TRUE(ok || !linked.contains(home) || shard(home).epoch > Epoch(1)) << home;
  }
  EXPECT_GT(landed, 0U);
}

}  // namespace
}  // namespace metalog::sim
