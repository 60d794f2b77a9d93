// Faults that leave every node alive and heard by someone, and must still not stop a shard for good.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

struct Stalls : Story {
  Stalls() : Story({.storage_nodes = 9, .shards = 3}) {}

  // Two of shard 0's three replicas, which hold no other shard.
  std::vector<Host*> most_of_a_shard() {
    return {&cluster.primary(0).host(), &cluster.followers(0)[0]->host()};
  }
};

TEST_F(Stalls, ALeaderThatOneShardCannotReachPassesTheLeadOn) {
  cluster.drop({.from = most_of_a_shard(), .to = cluster.leader()->loops});
  cluster.drop({.from = cluster.leader()->loops, .to = most_of_a_shard()});
  EXPECT_TRUE(engine(0).call(append_of(tag, "waits"), 3s).ok());
}

TEST_F(Stalls, AShardThatIsDownMovesTheLeadNowhere) {
  const Term term = cluster.state().term();
  for (Host* host : most_of_a_shard()) host->crash();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.state().term(), term);
}

using HungDisks = Story;

TEST_F(HungDisks, APrimaryThatAnotherShardsEntriesHaveCongestedIsReplaced) {
  const Node& hung = cluster.primary(0);
  ASSERT_NE(&cluster.primary(1), &hung);
  DiskOptions& disk = hung.disk().options;
  disk.min_latency = disk.max_latency = 1h;
  append_many(other_tag, 1000);
  EXPECT_TRUE(engine(0).insist(append_of(tag, "first")).ok());
  EXPECT_NE(&cluster.primary(0), &hung);
}

struct HungReads : Story {
  HungReads() : Story({.shards = 1}) {
    append(tag, "old");
    append_many(cluster.tag_on(0, "filler"), 300, 4000);
    cluster.power_cycle_all();
    cluster.settle();
    cluster.run_for(1s);
  }
};

// Nothing is appended, so the disk has no other work by which its fault could show.
TEST_F(HungReads, OnOneReplicaLeaveColdReadsToTheOthersAndAreReported) {
  const Node& hung = cluster.primary(0);
  DiskOptions& disk = hung.disk().options;
  disk.min_latency = disk.max_latency = 1h;
  const Pending scan = engine(0).start(Read{.limit = 10}, 5s);
  EXPECT_EQ(engine(0).call(Read{.tag = tag}, 5s).records.size(), 1U);
  EXPECT_EQ(engine(0).await(scan).records.size(), 10U);
  cluster.run_for(1s);
  EXPECT_NE(&cluster.primary(0), &hung);
}

using OneHungFile = Story;

TEST_F(OneHungFile, LeavesItsReadsToOtherReplicasThoughOtherReadsFinish) {
  constexpr size_t kOthers = 30;
  append(tag, "old");
  const Node& hung = cluster.primary(0);
  const std::string first_segment = hung.disk().folder().files().lower_bound("segment-")->first;
  append_many(tag, 30, 4000);
  for (size_t i = 0; i < kOthers; ++i)
    append(cluster.tag_on(0, text(i, '/')), "old", {std::string(20'000, 'd')});
  append_many(other_tag, 300, 4000);
  ASSERT_EQ(&cluster.primary(0), &hung);

  hung.disk().options.hung_file = first_segment;
  const Pending read = engine(0).start(Read{.tag = tag, .limit = 1}, 5s);
  for (size_t i = 0; i < kOthers; ++i) {
    cluster.run_for(200ms);
    EXPECT_TRUE(engine(1).read(cluster.tag_on(0, text(i, '/'))).ok());
  }
  EXPECT_EQ(engine(0).await(read).records.size(), 1U);
  EXPECT_NE(&cluster.primary(0), &hung);
}

struct NoCuts : Story {
  NoCuts() : Story({.shards = 1, .index = {.table_postings = 1 << 16, .cache_bytes = 4 * kMiB}}) {}
};

TEST_F(NoCuts, AFollowerThatHearsOnlyItsPrimaryStopsHoldingEntries) {
  const Node& deaf = *cluster.followers(0)[0];
  const size_t filter = cluster.drop({.from = cluster.hosts(Role::kSequencer), .to = deaf.loops});
  for (size_t batches = 0; batches < 250; ++batches) {
    Append batch{tag};
    for (size_t i = 0; i < kMaxAppendRecords; ++i) batch.records.push_back({text(batches, "/", i)});
    ASSERT_TRUE(engine(0).insist(batch).ok());
  }
  EXPECT_LT(deaf.host().metric("log_stored_bytes"), cluster.primary(0).host().metric("log_stored_bytes") / 2);
  network().remove_filter(filter);
  EXPECT_TRUE(cluster.settle());
}

}  // namespace
}  // namespace metalog::sim
