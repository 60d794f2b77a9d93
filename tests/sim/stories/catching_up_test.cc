// A replica that lacks much gains on its log, and takes no more than its peers can spare.
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr ShardId kShards = 12;

class CatchingUp : public Story {
 protected:
  CatchingUp()
      : Story({.shards = kShards,
               .log = {.segment_bytes = 4 * kMiB, .recent_bytes = 4 * kMiB, .cache_bytes = 64 * kMiB},
               .index = {.table_postings = 1 << 16, .cache_bytes = 4 * kMiB},
               .engine_memory_bytes = 256 * kMiB}) {
    load.shape = [](size_t step) {
      return append_of(text("step/", step), "only", {.data = std::string(8 * kKiB, 'd')});
    };
    load.run_for(1s, 4);
    load.finish();
    lost.crash();
    lost.wipe();
    load.run_for(300ms, 4);
  }

  bool is_rebuilt() {
    return lost.host().metric("storage_pulled_bytes_total") > 0 && cluster.unsettled().empty();
  }

  Load load{cluster};
  const Node& lost = cluster.storage(2);
};

TEST_F(CatchingUp, FillsASlowLinkWithFewPagesOnTheirWay) {
  load.finish();
  lost.host().options.link.bytes_per_second = 20 * kMiB;
  std::set<ShardId> pulling;
  size_t most = 0;
  const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
    if (const auto pull = message.as<storage::Pull>(); pull && pull->limit_bytes > 64 * kKiB)
      pulling.insert(pull->shard);
    if (const auto pulled = message.as<storage::Pulled>()) pulling.erase(pulled->shard);
    most = std::max(most, pulling.size());
    return Treatment::kDeliver;
  });
  lost.boot();
  EXPECT_TRUE(cluster.run_until(
      "the rebuild", [&] { return is_rebuilt(); }, 3s));
  EXPECT_THAT(most, testing::AllOf(testing::Ge(1), testing::Le(4)));
  network().remove_filter(filter);
}

TEST_F(CatchingUp, FillsALongLink) {
  load.finish();
  lost.host().options.link.delay = 25ms;
  lost.boot();
  EXPECT_TRUE(cluster.run_until(
      "the rebuild", [&] { return is_rebuilt(); }, 1800ms));
}

TEST_F(CatchingUp, IsNotSentTheNewBatchesThatItWouldDrop) {
  lost.host().options.link.bytes_per_second = 20 * kMiB;
  lost.boot();
  load.run_for(300ms, 1);
  size_t streamed_bytes = 0;
  const size_t filter = network().add_filter([&](const Host&, const Host& to, const Message& message) {
    if (&to == &lost.host() && message.type == storage::Replicate::kType)
      streamed_bytes += message.body.size();
    return Treatment::kDeliver;
  });
  load.run_for(400ms, 1);
  network().remove_filter(filter);
  EXPECT_LT(streamed_bytes, 400 * 8 * kKiB / 4);
  lost.host().options.link = {};
  load.finish();
  EXPECT_TRUE(cluster.settle());
}

// Taking turns, the pages would come more slowly than the log grows.
TEST_F(CatchingUp, EndsUnderALoadThatKeepsThePeersBusy) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->options.cost_by_type = {{wire::Fetch::kType, 300us}};
  lost.host().options.link.delay = 25ms;
  lost.boot();
  load.run_for(3s, 4);
  EXPECT_GT(lost.host().metric("storage_pulled_bytes_total"), 40 * kMiB);
  EXPECT_LT(lost.host().metric("storage_lag_entries"), 400) << "100 ms of the log";
  load.finish();
}

TEST_F(CatchingUp, YieldsToItsLoopsUsersUnlessAQuorumWaitsForIt) {
  load.finish();
  Host& host = lost.host();
  host.options.min_turn_delay = host.options.max_turn_delay = 3ms;
  lost.boot();
  const auto pulled_beside_a_user = [&](int milliseconds) {
    const double before = host.metric("storage_pulled_bytes_total");
    for (int ms = 0; ms < milliseconds; ++ms, load.run_for(1ms, 1))
      engine(0).host().env().send(host.address(),
                                  wire::Fetch{.route = {.engine = engine(0).host().address()}});
    return host.metric("storage_pulled_bytes_total") - before;
  };
  pulled_beside_a_user(250);
  const double paced = pulled_beside_a_user(150);
  EXPECT_THAT(paced, testing::AllOf(testing::Gt(2 * kMiB), testing::Lt(14 * kMiB)));
  cluster.drop({.types = {storage::Replicate::kType, storage::Pulled::kType},
                .to = {cluster.storage(0).loops[0], cluster.storage(1).loops[0]}});
  pulled_beside_a_user(110);
  EXPECT_GT(3 * pulled_beside_a_user(50), 1.5 * paced);
}

TEST_F(CatchingUp, ThePeersFreeWhatIsTrimmedAsItIsCopied) {
  load.finish();
  trim(SeqNum(500));
  cluster.run_for(17s);
  const auto peers_bytes = [&] {
    return std::max(cluster.storage(0).host().metric("log_stored_bytes"),
                    cluster.storage(1).host().metric("log_stored_bytes"));
  };
  const double log_bytes = peers_bytes();
  const auto await_copy_of = [&](double share) {
    return cluster.run_until(
        "the copy", [&] { return lost.host().metric("storage_pulled_bytes_total") > share * log_bytes; });
  };
  lost.host().options.link.bytes_per_second = 10 * kMiB;
  lost.boot();
  ASSERT_TRUE(await_copy_of(0.1));
  const size_t filter = cluster.drop({.types = {storage::PullMarkers::kType}});
  trim(cluster.state().tail());
  append_many(tag, 10);
  ASSERT_TRUE(await_copy_of(0.8));
  EXPECT_LT(peers_bytes(), 0.6 * log_bytes);
  EXPECT_TRUE(cluster.settle()) << "no shard has had to start again";
  network().remove_filter(filter);
}

TEST_F(CatchingUp, AReadOfThePeersDisksDoesNotWaitForIt) {
  load.finish();
  for (const size_t peer : {0, 1}) cluster.storage(peer).disk().options.cost = 2ms;
  lost.boot();
  Duration longest{};
  for (size_t step = 3000; !is_rebuilt() && step > 0; step -= 10) {
    const Time began = cluster.world().now();
    EXPECT_EQ(engine(0).call(Read{.tag = text("step/", step)}).records.size(), 1);
    longest = std::max(longest, cluster.world().now() - began);
    cluster.run_for(10ms);
  }
  EXPECT_THAT(longest / 1ms, testing::AllOf(testing::Ge(2), testing::Lt(250))) << "one wave of reading ahead";
}

}  // namespace
}  // namespace metalog::sim
