// A tenant without a quota can't take the disks' last room from the others.
#include <deque>

#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr ShardId kShards = 4;
constexpr uint64_t kCapacityBytes = 16 * kMiB;
constexpr size_t kLargeBytes = 32 * kKiB;

class LastRoom : public Story {
 protected:
  LastRoom()
      : Story({.shards = kShards, .log = {.segment_bytes = 128 * kKiB, .capacity_bytes = kCapacityBytes}}) {}

  Client& tenant(const std::string& name) {
    Client& client =
        clients_.emplace_back(cluster.world(), cluster.evidence(), cluster.state(), engine(0).host());
    engine(0).host().tenants[client.address()] = tenant_named(name);
    return client;
  }
  Answer add(Client& client, ShardId home, size_t size_bytes) {
    return client.call(append_of(cluster.tag_on(home), text(++ids_), {.data = std::string(size_bytes, 'd')}),
                       2s);
  }
  // It goes on through failovers, until it has been refused for seconds.
  void fill(Client& client, ShardId shards) {
    for (int refusals = 0; refusals < 20;) {
      const Answer answer = add(client, ids_ % shards, kLargeBytes);
      refusals = answer.ok() ? 0 : refusals + 1;
      if (!answer.ok()) cluster.run_for(500ms);
    }
    EXPECT_EQ(add(client, 0, kLargeBytes).error, ErrorCode::kDiskFull);
    EXPECT_GT(cluster.storage(1).host().metric("log_stored_bytes"), kCapacityBytes * 0.9);
  }
  void expect_room_for(Client& client, size_t size_bytes = 100) {
    for (size_t i = 0; i < 20; ++i) EXPECT_TRUE(add(client, i % kShards, size_bytes).ok()) << i;
  }
  void expect_a_trim_to_help(Client& client) {
    trim(cluster.state().tail() + 1);
    cluster.run_for(3s);
    for (Host* host : cluster.hosts(Role::kStorage)) EXPECT_EQ(host->health().problem, "");
    expect_room_for(client, kLargeBytes);
  }

 private:
  std::deque<Client> clients_;
  size_t ids_ = 0;
};

TEST_F(LastRoom, IsLeftToOthersUntilATrim) {
  Client& greedy = tenant("greedy");
  for (const ShardId shards : {kShards, ShardId{1}}) {
    fill(greedy, shards);
    EXPECT_EQ(cluster.primary(0).host().health().problem, "the disk is full");
    expect_room_for(tenant(text("modest", shards)));
    expect_a_trim_to_help(greedy);
  }
}

TEST_F(LastRoom, MovesNoPrimaryWhileOneTenantKeepsTryingAndAnotherAppends) {
  Client& greedy = tenant("greedy");
  Client& modest = tenant("modest");
  fill(greedy, kShards);
  const Epoch epoch = shard(0).epoch;
  for (size_t i = 0; i < 100; ++i) {
    EXPECT_EQ(add(greedy, i % kShards, kLargeBytes).error, ErrorCode::kDiskFull) << i;
    EXPECT_TRUE(add(modest, i % kShards, 100).ok()) << i;
    cluster.run_for(200ms);
  }
  EXPECT_EQ(shard(0).epoch, epoch);
}

TEST_F(LastRoom, ThatManyTenantsUseUpIsFreedByATrim) {
  for (int i = 0; i < 12; ++i) fill(tenant(text(i)), kShards);
  expect_a_trim_to_help(tenant("0"));
}

TEST_F(LastRoom, OfOneSmallDiskKeepsNobodyFromTheOthers) {
  cluster.storage(0).host().disk().options.capacity_bytes = 10 * kMiB;
  fill(tenant("greedy"), kShards);
  expect_room_for(tenant("modest"));
}

TEST_F(LastRoom, IsNotUsedUpByATenantThatTrimsKeepAtOneSize) {
  Client& steady = tenant("steady");
  std::deque<SeqNum> kept;
  for (size_t i = 0; i < 700; ++i) {
    const Answer answer = add(steady, i % kShards, kLargeBytes);
    ASSERT_TRUE(answer.ok()) << i;
    kept.push_back(answer.seq);
    if (cluster.storage(0).host().metric("log_stored_bytes") < kCapacityBytes * 0.9) continue;
    kept.erase(kept.begin(), kept.begin() + 8);
    trim(kept.front());
    cluster.run_for(20s);
  }
}

}  // namespace
}  // namespace metalog::sim
