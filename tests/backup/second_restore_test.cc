// Two restores from one backup write the same metalog, so what the first has grown into continues the second.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

class SecondRestore : public testing::Test, public Rig {
 protected:
  SecondRestore() : Rig({.shards = 1}) {
    append("saved", 5);
    back_up();
    EXPECT_TRUE(restore(cluster));
    for (const Node& node : cluster.nodes()) node.crash();
    for (const Node& node : cluster.nodes()) {
      if (node.role() <= Role::kStorage) restored_[&node] = node.host().disk().backup();
    }
    for (const Node& node : cluster.nodes()) node.boot();
    EXPECT_TRUE(cluster.settle()) << cluster.unsettled();
  }

  void trim_by_mistake() { trim(append("later", 3).back()); }

  void restore_only(const Node& node) {
    node.crash();
    node.host().disk().restore(restored_.at(&node));
    node.boot();
    cluster.run_for(2s);
  }

  void expect_no_leader_until_all_are_restored(const std::vector<const Node*>& left_out) {
    trim_by_mistake();
    ASSERT_TRUE(restore(cluster, left_out));
    cluster.run_for(3s);
    ASSERT_EQ(cluster.leader(), nullptr);
    EXPECT_THAT(cluster.engine(0).host().health().problem, HasSubstr("only some sequencers were restored"));
    for (const Node* node : left_out) restore_only(*node);
    for (const Node& node : cluster.nodes()) EXPECT_EQ(node.host().halt_reason(), std::nullopt);
    EXPECT_EQ(cluster.engine(0).read("saved").records.size(), 5U);
    EXPECT_EQ(cluster.engine(0).tail(), SeqNum(5));
  }

 private:
  std::map<const Node*, Folder> restored_;
};

TEST_F(SecondRestore, WaitsForOneHostThatWasLeftOut) {
  expect_no_leader_until_all_are_restored({&cluster.storage(2), &cluster.sequencer(2)});
}

TEST_F(SecondRestore, WaitsForTwo) {
  expect_no_leader_until_all_are_restored(
      {&cluster.storage(0), &cluster.storage(1), &cluster.sequencer(0), &cluster.sequencer(1)});
}

TEST_F(SecondRestore, ItsSequencerHaltsWhileTheOthersCarryOn) {
  trim_by_mistake();
  const Node& restored = cluster.sequencer(1);
  restore_only(restored);
  EXPECT_THAT(restored.host().halt_reason().value_or(""), HasSubstr("restored from a backup"));
  append("more", 1);
  restored.host().disk().wipe();
  restored.boot();
  EXPECT_TRUE(cluster.settle()) << cluster.unsettled();
}

TEST_F(SecondRestore, AStorageNodeThatIsRestoredLateStillJoins) {
  append("later", 3);
  restore_only(cluster.storage(1));
  EXPECT_TRUE(cluster.settle()) << cluster.unsettled();
}

// Damage sends a sequencer back to its other file, or to the frames before the bad one.
TEST(FirstStartAfterARestore, LeavesNoFileThatDamageTurnsBackIntoTheRestore) {
  Rig rig({.shards = 1});
  rig.append("saved", 5);
  rig.back_up();
  // A bit for each of the first three blocks of both files.
  for (unsigned damaged = 1; damaged < 64; ++damaged) {
    SCOPED_TRACE(damaged);
    SimCluster restored(rig.same_shape());
    ASSERT_TRUE(rig.restore(restored));
    ASSERT_TRUE(restored.settle()) << restored.unsettled();
    const Node& victim = restored.sequencer(1);
    victim.crash();
    for (unsigned i = 0; i < 6; ++i) {
      if ((damaged >> i & 1) != 0)
        victim.host().disk().flip_bit(text("metalog-", i % 2), i / 2 * kBlockBytes);
    }
    victim.boot();
    ASSERT_TRUE(restored.settle()) << restored.unsettled();
    ASSERT_EQ(victim.host().halt_reason(), std::nullopt);
    ASSERT_EQ(restored.engine(0).read("saved").records.size(), 5U);
  }
}

// The rule must never take a sequencer that only lags for one that was restored again.
TEST(FirstStartAfterARestore, SurvivesAPowerCutAtAnyMoment) {
  Rig rig({.shards = 1});
  rig.append("saved", 5);
  rig.back_up();
  const double term = rig.manifest()->state.term().value;
  for (Duration delay = 0us; delay < 5ms; delay += 50us) {
    for (const size_t victims : {1, 3}) {
      SimCluster restored(rig.same_shape());
      ASSERT_TRUE(rig.restore(restored));
      restored.run_until("a vote",
                         [&] { return restored.sequencer(0).host().metric("sequencer_term") > term; });
      restored.run_for(delay);
      for (size_t i = 0; i < victims; ++i) restored.sequencer(i).host().power_loss();
      restored.run_for(500ms);
      for (size_t i = 0; i < victims; ++i) restored.sequencer(i).boot();
      ASSERT_TRUE(restored.settle()) << restored.unsettled();
    }
  }
}

}  // namespace
}  // namespace metalog::sim
