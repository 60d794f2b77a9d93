// Storage loops boot, or repair themselves, while their disks refuse what they need for that.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class RefusingDisk : public Story {
 protected:
  RefusingDisk() : Story({.shards = 1, .id_grace_records = 0}) {}
};

TEST_F(RefusingDisk, CostsNoBootItsDrafts) {
  const std::vector<SeqNum> seqs = append_many(tag, 5, 60'000);
  cluster.run_for(2s);
  const size_t unregistered = cluster.drop({.types = {wire::Report::kType}});
  for (const Node* node : cluster.nodes(Role::kStorage)) node->restart();
  cluster.run_for(100ms);
  for (const Node* node : cluster.nodes(Role::kStorage))
    node->disk().options = {.capacity_bytes = 0, .copies_on_write = true};
  network().remove_filter(unregistered);
  cluster.run_for(3s);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->disk().options = {};
    node->restart();
  }
  expect_on_every_replica(tag, seqs);
}

TEST_F(RefusingDisk, LetsItsReplicaCatchUpUnderSteadyTrimsOnceItHasRoom) {
  const Node& node = *cluster.followers(0)[0];
  const auto lap = [&] {
    trim(append_many(tag, 2, 4000).back());
    cluster.run_for(20ms);
  };
  lap();
  node.disk().options = {.capacity_bytes = 0};
  for (int i = 0; i < 300; ++i) lap();
  node.disk().options = {};
  const Offset missed = shard(0).ordered.length;
  ASSERT_FALSE(cluster.watcher().holds(node.host(), 0, missed));
  for (int i = 0; i < 400; ++i) lap();
  EXPECT_TRUE(cluster.watcher().holds(node.host(), 0, missed));
}

TEST_F(RefusingDisk, ThatHasNoInodeLeftIsFreedByATrim) {
  SeqNum last = append_many(tag, 30, 30'000).back();
  cluster.run_for(2s);
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.most_files = host->disk().folder().files().size();
  const auto try_append = [&] {
    return engine(0).call(append_of(tag, text("after ", last), {.data = std::string(30'000, 'd')}), 1s);
  };
  while (try_append().ok()) ++last;
  trim(last);
  cluster.run_for(20s);
  append_many(tag, 10, 30'000);
}

TEST_F(RefusingDisk, ThatCopiesOnWriteBootsForReadsAndIsFreedByATrim) {
  const std::string old = cluster.tag_on(0, "old");
  append_many(old, 60, 30'000);
  const SeqNum kept = append(tag, "in a draft");
  cluster.run_for(2s);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->disk().options = {.capacity_bytes = node->disk().folder().used_bytes(), .copies_on_write = true};
    node->restart();
  }
  cluster.run_for(2s);
  restart_engine(1);
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(kept));
  EXPECT_EQ(engine(0).call(append_of(tag, "refused"), 2s).error, ErrorCode::kDiskFull);
  trim(kept);
  expect_on_every_replica(tag, {kept, append(tag, "after")});
}

TEST_F(RefusingDisk, ThatCopiesOnWriteStillWitnessesAnElectionByAll) {
  append_many(cluster.tag_on(0, "old"), 60, 30'000);
  const SeqNum kept = append(tag, "in a draft");
  cluster.run_for(2s);
  for (const Node* node : cluster.nodes(Role::kStorage))
    node->disk().options = {.capacity_bytes = node->disk().folder().used_bytes(), .copies_on_write = true};
  cluster.power_cycle_all();
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(kept));
  trim(kept);
  expect_on_every_replica(tag, {kept, append(tag, "after")});
}

TEST_F(RefusingDisk, ShowsThatItsAnchorOrAPurgeCannotBeSaved) {
  const Node& node = cluster.storage(0);
  for (const char* name : {"anchor", "purged"}) {
    node.disk().options.unopenable = name;
    engine(0).erase({tag, append(tag, name)});
    cluster.run_for(3s);
    EXPECT_THAT(node.host().health().problem, testing::HasSubstr("keeps trying")) << name;
    node.disk().options = {};
    cluster.run_for(3s);
    EXPECT_EQ(node.host().health().problem, "");
  }
}

}  // namespace
}  // namespace metalog::sim
