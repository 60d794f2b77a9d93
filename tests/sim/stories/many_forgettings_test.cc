// A job forgets the oldest part of a long log again and again.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class ManyForgettings : public Story {
 protected:
  explicit ManyForgettings(ShardId shards = 1)
      : Story({.shards = shards, .metalog_file_bytes = kMiB, .index = {}}) {}

  void fill(size_t thousands) {
    for (; thousands > 0; --thousands) {
      Append batch{"history"};
      for (int i = 0; i < 1000; ++i) batch.records.push_back({text(thousands, "/", i)});
      EXPECT_TRUE(engine(0).insist(batch).ok());
    }
  }
  void run_job(size_t times) {
    for (; times > 0; --times) {
      append_many("new", 1);
      EXPECT_TRUE(engine(0).insist(Trim{cluster.state().trims().before + 1, true}).ok());
    }
  }

  Pending overtake_a_release() {
    trim(append(tag, "old", {.hold = wire::HoldChange::kHold}) + 1);
    fill(1);
    cluster.run_for(1s);
    late.crash();
    const size_t slow = cluster.hold({.types = kEntries});
    Pending releasing = engine(0).start(Release{tag, {}, cluster.state().tail()});
    cluster.run_for(2ms);
    EXPECT_TRUE(engine(0).insist(Trim{cluster.state().trims().before + 1, true}).ok());
    EXPECT_FALSE(releasing->arrived);
    network().remove_filter(slow);
    network().release_held();
    return releasing;
  }
  void expect_the_late_replica_to_agree() {
    append(tag, "new");
    run_job(300);
    late.boot();
    cluster.settle();
    for (const Duration wait : {0s, 20s}) {
      cluster.run_for(wait);
      for (const Node* node : cluster.nodes(Role::kStorage))
        EXPECT_EQ(read_from(*node, tag).error, ErrorCode::kTrimmed) << node->member.name;
    }
  }

  const Node& late = *cluster.followers(0)[0];
};

TEST_F(ManyForgettings, AreSpacedOutOnceThereAreThousands) {
  fill(5);
  run_job(4400);
  EXPECT_LT(cluster.state().trims().forgettings.size(), 4300);
  append_many("new", 2);
  trim(cluster.state().trims().before, true);
}

TEST_F(ManyForgettings, LeaveARebuiltReplicaTheDateOfAnOldRelease) {
  const std::string spared = "spared";
  append(spared, "old", {.hold = wire::HoldChange::kHold});
  trim(append(tag, "old", {.hold = wire::HoldChange::kHold}) + 1);
  fill(1);
  for (const std::string& name : {tag, spared}) EXPECT_TRUE(engine(0).insist(Release{name}).ok());
  append(spared, "new");
  run_job(2);
  const SeqNum renewed = append(tag, "new", {.if_last = SeqNum()});
  run_job(300);
  const Node& node = *cluster.followers(0)[0];
  node.wipe();
  node.boot();
  expect_on_every_replica(tag, {renewed});
  EXPECT_EQ(read_from(node, spared).error, ErrorCode::kTrimmed);
}

TEST_F(ManyForgettings, LeaveALateReplicaTheDateOfAReleaseThatATrimOvertook) {
  ASSERT_TRUE(engine(0).await(overtake_a_release()).ok());
  expect_the_late_replica_to_agree();
}

TEST_F(ManyForgettings, LeaveItThatDateThoughItsPeersRestartBeforeTheyHaveLoggedIt) {
  const Pending releasing = overtake_a_release();
  const Offset before_release = shard(0).ordered.length;
  const size_t lost = network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    const bool has_date = shard(0).ordered.length > before_release && Match{kEntries}(from, to, message);
    return has_date ? Treatment::kDrop : Treatment::kDeliver;
  });
  ASSERT_TRUE(engine(0).await(releasing).ok());
  engine(0).erase({"unused", cluster.state().tail()});  // Its purge takes a checkpoint.
  cluster.run_for(2s);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    if (node != &late) node->restart();
  }
  network().remove_filter(lost);
  expect_the_late_replica_to_agree();
}

struct ManyForgettingsAndShards : ManyForgettings {
  ManyForgettingsAndShards() : ManyForgettings(32) {}
};

TEST_F(ManyForgettingsAndShards, AddLittleToTheMetalogsSnapshot) {
  fill(1);
  run_job(300);
  const size_t size_bytes = cluster.state().snapshot().size();
  run_job(300);
  EXPECT_LT(cluster.state().snapshot().size(), size_bytes + size_t{300} * 64);
}

}  // namespace
}  // namespace metalog::sim
