// A storage node that is left out of a restore, with an anchor that shows nothing past the cut.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

class LeftOut : public testing::Test, public Rig {
 protected:
  LeftOut() : Rig({.shards = 1}) {
    append("tag", 3);
    cluster.run_for(2s);
    back_up();
    node.host().disk().options.unopenable = "anchor";
  }

  // The others' old folders are gone, so no erasure of the lost history is repeated.
  Status restore_without_the_node() {
    for (const Node& other : cluster.nodes()) {
      if (other.role() <= Role::kStorage && &other != &node) other.wipe();
    }
    return restore(cluster, {&node});
  }

  // The node is then the primary, or has halted.
  void restore_the_others(size_t new_records) {
    cluster.run_for(2s);
    node.host().disk().options.unopenable.clear();
    ASSERT_TRUE(restore_without_the_node());
    append("new", new_records);
    ask_only_the_node();
  }

  void ask_only_the_node() {
    cluster.run_for(2s);
    for (size_t turn = 0; node.host().up() && &cluster.primary(0) != &node; ++turn) {
      ASSERT_LT(turn, 10U);
      const Node& primary = cluster.primary(0);
      primary.crash();
      cluster.run_for(2s);
      primary.boot();
      cluster.run_for(2s);
    }
    if (node.host().up())
      cluster.drop(
          {.types = {wire::Fetch::kType}, .to = {&cluster.storage(1).host(), &cluster.storage(2).host()}});
  }

  const Node& node = cluster.storage(0);
};

TEST_F(LeftOut, ItServesNoRecordOfTheLostHistory) {
  append("lost", 100);
  restore_the_others(120);
  EXPECT_EQ(cluster.engine(0).read("lost").records.size(), 0U);
  EXPECT_EQ(cluster.engine(0).read("new").records.size(), 120U);
}

class LeftOutAfterFailovers : public LeftOut, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(SoMany, LeftOutAfterFailovers, testing::Range(1, 5));

TEST_P(LeftOutAfterFailovers, ItServesNoRecordOfTheirEpochs) {
  for (int i = 0; i < GetParam(); ++i) {
    Host& primary = cluster.primary(0).host();
    primary.pause();
    cluster.run_for(1s);
    primary.resume();
    cluster.run_for(1s);
  }
  append("lost", 10);
  cluster.run_for(2s);
  ASSERT_TRUE(restore_without_the_node());
  node.crash();  // It starts only once the new history has got as far.
  append("new", 12);
  node.host().disk().options.unopenable.clear();
  node.boot();
  ask_only_the_node();
  EXPECT_EQ(cluster.engine(0).read("lost").records.size(), 0U);
  EXPECT_EQ(cluster.engine(0).read("new").records.size(), 12U);
}

TEST_F(LeftOut, ItServesNoErasureOfTheLostHistory) {
  EXPECT_TRUE(cluster.engine(0).insist(wire::EraseCommand{"tag", SeqNum(3)}).ok());
  restore_the_others(1);
  EXPECT_EQ(cluster.engine(0).read("tag").records.size(), 3U);
}

TEST_F(LeftOut, ItServesNoErasureThatItMetWhileCatchingUp) {
  node.crash();
  const SeqNum last = append("person", 3).back();
  back_up();
  EXPECT_TRUE(cluster.engine(0).insist(wire::EraseCommand{"person", last}).ok());
  node.disk().options.unopenable = "anchor.new";
  node.boot();
  restore_the_others(1);
  EXPECT_EQ(cluster.engine(0).read("person").records.size(), 3U);
}

struct LeftOutWithABadAnchor : LeftOut {
  // The purge ends with a checkpoint, which a boot believes.
  LeftOutWithABadAnchor() {
    node.disk().options.unopenable.clear();
    cluster.engine(0).erase_and_wait({"tag", append("lost", 100).back()});
    node.crash();
  }

  void expect_only_the_restored_history() {
    cluster.run_for(2s);
    ASSERT_TRUE(restore_without_the_node());
    const auto bad_anchor = node.disk().folder().find("anchor");
    append("new", 120);
    cluster.run_until("the anchor to go", [&] { return node.disk().folder().find("anchor") != bad_anchor; });
    node.disk().options.unreadable.reset();
    ask_only_the_node();
    EXPECT_EQ(cluster.engine(0).read("lost").records.size(), 0U);
    EXPECT_EQ(cluster.engine(0).read("new").records.size(), 120U);
  }
};

TEST_F(LeftOutWithABadAnchor, ItServesNothingOfTheLostHistoryIfThatIsUnreadable) {
  node.disk().options.unreadable = {.name = "anchor"};
  expect_only_the_restored_history();
}

TEST_F(LeftOutWithABadAnchor, NorIfItIsDamaged) {
  node.disk().flip_bit("anchor", 30);
  expect_only_the_restored_history();
}

}  // namespace
}  // namespace metalog::sim
