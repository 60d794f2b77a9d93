// The metalog keeps only a shard's newest epochs. Batches of earlier ones count if someone vouches for them.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class OldEpochs : public Story {
 protected:
  OldEpochs() : Story({.shards = 1, .kept_epochs = 2}) {}

  // Fails over, with a record in each epoch, until the present epoch is forgotten.
  void outlive_this_epoch() {
    for (const Epoch epoch = shard(0).epoch; !shard(0).has_compacted(epoch);) {
      seqs.push_back(append_many(tag, 1).front());
      fail_over(0);
      ASSERT_LT(shard(0).epoch, epoch + 20);
    }
    seqs.push_back(append_many(tag, 1).front());
  }

  std::vector<SeqNum> seqs;
};

TEST_F(OldEpochs, TheTableStaysSmallAndEveryReplicaCanBeRebuilt) {
  for (int round = 0; round < 4; ++round) outlive_this_epoch();
  EXPECT_LE(shard(0).epochs.size(), 5);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    cluster.settle();
    node->wipe();
    node->boot();
  }
  cluster.settle();
  expect_on_every_replica(tag, seqs);
}

TEST_F(OldEpochs, ALogIsReadFromACheckpointOlderThanTheTable) {
  outlive_this_epoch();
  cluster.settle();
  cluster.power_cycle_all();
  cluster.settle();
  expect_on_every_replica(tag, seqs);
}

TEST_F(OldEpochs, AFailoverWhileALogIsReadDropsNoneOfIt) {
  seqs = append_many(tag, 50, 60'000);
  cluster.run_for(200ms);  // Their numbers follow them in the log, so they are held until those are read.
  outlive_this_epoch();
  cluster.run_for(1s);
  const Node& node = *cluster.followers(0)[0];
  node.crash();
  damage_index(node.disk());
  node.disk().options.max_latency = 50ms;
  cluster.drop({.types = kEntries, .to = node.loops});
  node.boot();
  int failovers = 0;
  for (; failovers < 50 && !cluster.watcher().holds(node.host(), 0, shard(0).known_from()); ++failovers) {
    fail_over(0);
  }
  EXPECT_GT(failovers, 1);
  EXPECT_TRUE(cluster.settle());
}

TEST_F(OldEpochs, DeadEntriesOfAForgottenEpochDoNotComeBack) {
  seqs = append_many(tag, 1);
  const Node& sleeper = cluster.primary(0);
  const size_t no_copies = cluster.drop({.types = kEntries});
  engine(1).start(append_of(tag, "dies"));
  cluster.run_for(5ms);
  restart_engine(1);
  sleeper.crash();
  network().remove_filter(no_copies);
  outlive_this_epoch();

  sleeper.boot();
  cluster.settle();
  expect_on_every_replica(tag, seqs);
}

TEST_F(OldEpochs, ADamagedBatchOfAForgottenEpochIsRepaired) {
  seqs.push_back(append(tag, "old", {.data = "needle"}));
  const std::vector<SeqNum> later = append_many(tag, 100, 4000);
  seqs.insert(seqs.end(), later.begin(), later.end());
  outlive_this_epoch();
  cluster.settle();
  const Node& node = *cluster.followers(0)[0];
  node.crash();
  corrupt(node, "needle");
  node.boot();
  cluster.run_for(5s);
  cluster.settle();
  EXPECT_EQ(read_from(node, tag).seqs(), seqs);
}

TEST_F(OldEpochs, AReplicaThatCannotJudgeItsLastBatchesStillMendsItsPeersWithThem) {
  const Node& sleeper = *cluster.followers(0)[0];
  // It is long, so that the damaged block has no part of a batch that the sleeper lacks.
  seqs.push_back(append(tag, "old", {.data = "needle" + std::string(10'000, '.')}));
  cluster.settle();
  sleeper.crash();
  const std::vector<SeqNum> later = append_many(tag, 100, 4000);
  seqs.insert(seqs.end(), later.begin(), later.end());
  outlive_this_epoch();
  cluster.run_for(1s);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    if (node == &sleeper) continue;
    node->crash();
    corrupt(*node, "needle");
    node->boot();
  }

  sleeper.boot();
  ASSERT_TRUE(cluster.settle());
  expect_on_every_replica(tag, seqs);
}

}  // namespace
}  // namespace metalog::sim
