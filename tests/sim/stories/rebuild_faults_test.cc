// Storage nodes are killed while they copy shards. No file is touched, so every shard must serve again.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

// One node of four is away, and the others are about to copy its shards, whose logs are trimmed.
class Rebuild : public Story {
 protected:
  static constexpr ShardId kShards = 8;

  Rebuild()
      : Story({.storage_nodes = 4,
               .shards = kShards,
               .rebuild_after = 3s,
               .index = {},
               .id_grace_records = 0}) {
    fill("old");
    trim(cluster.state().tail() + 1);
    kept = fill("kept");
    cluster.run_for(20s);
    away.crash();
    fill("late");
    cluster.run_until("the rebuild", [&] {
      for (ShardId id = 0; id < kShards; ++id) {
        if (shard(id).replicas.size() > 3) return true;
      }
      return false;
    });
  }

  std::vector<std::vector<SeqNum>> fill(Bytes stem) {
    std::vector<std::vector<SeqNum>> seqs;
    seqs.reserve(kShards);
    for (ShardId id = 0; id < kShards; ++id) seqs.push_back(append_many(cluster.tag_on(id, stem), 10, 4000));
    return seqs;
  }

  void expect_every_record() {
    ASSERT_TRUE(cluster.settle()) << cluster.unsettled();
    for (ShardId id = 0; id < kShards; ++id)
      EXPECT_EQ(engine(0).read(cluster.tag_on(id, "kept")).seqs(), kept[id]);
  }

  const Node& away = cluster.storage(3);
  std::vector<std::vector<SeqNum>> kept;
};

// The parameter is how many changes each disk still makes.
struct RebuildThatIsKilled : Rebuild, testing::WithParamInterface<int> {};

TEST_P(RebuildThatIsKilled, GoesOnOnceAllAreBack) {
  const Ending ending = GetParam() % 2 == 0 ? Ending::kCrash : Ending::kPowerLoss;
  for (size_t i = 0; i < 3; ++i) cluster.storage(i).host().end_after_disk_changes(GetParam(), ending);
  cluster.run_for(1s);
  for (const Node* node : cluster.nodes(Role::kStorage)) node->restart();
  expect_every_record();
}

INSTANTIATE_TEST_SUITE_P(Steps, RebuildThatIsKilled, testing::Range(0, 60, 3));

struct Move : Story {
  Move() : Story({.storage_nodes = 4, .shards = 8}) {}

  void expect_every_shard_to_take(const std::string& id) {
    for (ShardId shard = 0; shard < cluster.options().shards; ++shard)
      ASSERT_TRUE(engine(0).call(append_of(cluster.tag_on(shard), id), 2s).ok()) << shard;
  }
};

TEST_F(Move, MakesNoRestartWaitForWhatIsStillToBeCopied) {
  expect_every_shard_to_take("before");
  cluster.settle();
  cluster.drop({.types = {storage::Pulled::kType, storage::Verified::kType}});
  engine(0).insist(wire::DrainCommand{"store3"});
  cluster.run_for(2s);
  for (size_t i = 0; i < 3; ++i) cluster.storage(i).restart();
  expect_every_shard_to_take("after");
}

struct TwoGroups : Story {
  TwoGroups() : Story({.storage_nodes = 6, .rebuild_after = 1s}) {}
};

TEST_F(TwoGroups, OneThatIsDownDoesNotStopTheOtherAtItsRestart) {
  append(tag, "before");
  for (Host* host : replicas_of(0)) host->crash();
  cluster.run_for(4s);
  for (Host* host : replicas_of(1)) cluster.node_at(host->address()).restart();
  EXPECT_TRUE(engine(0).call(append_of(other_tag, "after"), 2s).ok());
}

}  // namespace
}  // namespace metalog::sim
