// A follower whose network has little to spare. What it lacks is on its way, so asking for it would only
// fill the link.
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr size_t kShards = 12;

ClusterOptions one_group() {
  ClusterOptions options = large_cluster(2, 0);
  options.storage_nodes = 3;
  options.shards = kShards;
  return options;
}

class SlowFollowers : public Story {
 protected:
  static constexpr size_t kRecordBytes = 10'000;

  SlowFollowers() : Story(one_group()) {
    spread_out(cluster);
    // Its distance costs it its primaries, so it only follows.
    follower.options.link.delay = 15ms;
    write_for(1600ms);
    EXPECT_EQ(follower.metric("storage_primaries"), 0);
    follower.options.link.bytes_per_second = 13'000'000;
    write_for(200ms);
  }

  // 10 MB a second.
  void write_for(Duration duration) {
    for (; duration > 0s; duration -= 1ms) {
      const std::string own = cluster.tag_on(++written_ % kShards, "tag");
      engine(0).start(append_of(own, text("id", written_), {.data = std::string(kRecordBytes, 'd')}));
      cluster.run_for(1ms);
    }
  }

  Host& follower = cluster.followers(0)[0]->host();

 private:
  size_t written_ = 0;
};

TEST_F(SlowFollowers, OneThatFellBehindForAMomentCatchesUpFromItsStream) {
  const double pulled = follower.metric("storage_pulled_bytes_total");
  const uint64_t usual = std::exchange(follower.options.link.bytes_per_second, 3'000'000);
  write_for(150ms);
  follower.options.link.bytes_per_second = usual;
  write_for(700ms);
  EXPECT_LT(follower.metric("storage_lag_entries"), 10);
  EXPECT_LT(follower.metric("storage_pulled_bytes_total") - pulled, 10 * kRecordBytes);
}

TEST_F(SlowFollowers, OneWhoseDiskIsTooSlowPullsLittleThatItCannotWrite) {
  follower.options.link.bytes_per_second = LinkOptions().bytes_per_second;
  follower.disk().options.cost = 150ms;
  write_for(2s);
  const double taken_before = follower.metric("storage_pulled_bytes_total");
  double sent = 0;
  const size_t filter =
      network().add_filter([&](const Host& /*from*/, const Host& /*to*/, const Message& message) {
        if (message.type == storage::Pulled::kType) sent += static_cast<double>(message.body.size());
        return Treatment::kDeliver;
      });
  write_for(3s);
  network().remove_filter(filter);
  const double taken = follower.metric("storage_pulled_bytes_total") - taken_before;
  EXPECT_GT(taken, 0);
  EXPECT_LT(sent, 2 * taken);
  follower.disk().options.cost = {};
}

TEST_F(SlowFollowers, OneThatLacksManyEntriesOfTheLastMomentMakesNoPeerSafeToStop) {
  const size_t filter = cluster.drop({.types = kEntries, .to = {&follower}});
  std::vector<Pending> batches;
  for (ShardId id = 0; id < kShards; ++id) {
    Append batch{cluster.tag_on(id, "batch")};
    while (batch.records.size() < kMaxAppendRecords) batch.records.push_back({text(batch.records.size())});
    batches.push_back(engine(0).start(batch));
  }
  for (const Pending& batch : batches) ASSERT_TRUE(engine(0).await(batch).ok());
  const auto status = decode<wire::ClusterStatus>(engine(0).call(wire::StatusCommand{}).text).value();
  for (const wire::NodeStatus& node : status.nodes) {
    if (node.member.role != Role::kStorage) continue;
    EXPECT_EQ(node.is_catching_up(), node.member.address() == follower.address());
    EXPECT_EQ(node.safe_to_stop, node.is_catching_up());
  }
  network().remove_filter(filter);
}

}  // namespace
}  // namespace metalog::sim
