// Each restore begins a history of its own, also from one backup. A host that joins one late is only an old
// disk.
#include "backup/rig.h"
#include "server/backup/restore.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

class SecondRestore : public testing::Test, public Rig {
 protected:
  SecondRestore() : Rig({.shards = 1}) {
    append("saved", 5);
    back_up();
    EXPECT_TRUE(restore(cluster));
    EXPECT_TRUE(cluster.settle()) << cluster.unsettled();
  }

  void trim_by_mistake() { trim(append("later", 3).back()); }

  void join(const std::vector<const Node*>& nodes) {
    EXPECT_TRUE(join_restore(cluster, nodes));
    for (const Node* node : nodes) node->boot();
    cluster.run_for(2s);
  }

  void expect_no_leader_until_all_are_restored(const std::vector<const Node*>& left_out) {
    trim_by_mistake();
    ASSERT_TRUE(restore(cluster, left_out));
    cluster.run_for(3s);
    ASSERT_EQ(cluster.leader(), nullptr);
    EXPECT_THAT(cluster.engine(0).host().health().problem, HasSubstr("only some sequencers were restored"));
    join(left_out);
    for (const Node& node : cluster.nodes()) EXPECT_EQ(node.host().halt_reason(), std::nullopt);
    EXPECT_EQ(cluster.engine(0).read("saved").records.size(), 5U);
    EXPECT_EQ(cluster.engine(0).tail(), SeqNum(5));
  }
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
  SimCluster elsewhere(same_shape());
  ASSERT_TRUE(restore(elsewhere));
  join({&restored});
  EXPECT_THAT(restored.host().halt_reason().value_or(""), HasSubstr("restored from a backup"));
  append("more", 1);
  restored.host().disk().wipe();
  restored.boot();
  EXPECT_TRUE(cluster.settle()) << cluster.unsettled();
}

TEST_F(SecondRestore, AHostThatJoinsTheFirstLateCatchesUp) {
  append("later", 3);
  join({&cluster.storage(1), &cluster.sequencer(1)});
  EXPECT_TRUE(cluster.settle()) << cluster.unsettled();
  cluster.power_cycle_all();
  EXPECT_EQ(cluster.engine(0).tail(), SeqNum(8));
}

TEST_F(SecondRestore, ItsStorageNodesHaltUnderSequencersThatWereAllLeftOut) {
  const std::string first = format_restore_id(cluster.state().incarnations().last_restore().value());
  trim_by_mistake();
  ASSERT_TRUE(restore(cluster, {&cluster.sequencer(0), &cluster.sequencer(1), &cluster.sequencer(2)}));
  cluster.run_for(3s);
  for (const Host* host : cluster.hosts(Role::kStorage)) {
    EXPECT_THAT(host->halt_reason().value_or(""), HasSubstr("the sequencers took no part"));
    EXPECT_THAT(host->halt_reason().value_or(""), HasSubstr("--join " + first));
  }
}

TEST_F(SecondRestore, HostsThatEachBeganOneElectNoLeaderAndSayWhy) {
  ASSERT_TRUE(restore(cluster));
  const std::vector<const Node*> host{&cluster.sequencer(0), &cluster.storage(0)};
  ASSERT_TRUE(restore(cluster, host));
  cluster.run_for(3s);
  ASSERT_EQ(cluster.leader(), nullptr);
  EXPECT_THAT(cluster.engine(0).host().health().problem, HasSubstr("again with `--join`"));
  join(host);
  EXPECT_EQ(cluster.engine(0).read("saved").records.size(), 5U);
}

TEST_F(SecondRestore, ItsIdIsOfOneBackupAndOneConfiguration) {
  SequencerOptions shape{.members = cluster.state().members(), .shards = 1};
  const auto id_from = [&](uint32_t bits) {
    return restored_state(*manifest(), shape, bits)->incarnations().current();
  };
  const IncarnationId id = id_from(0x12345);
  const auto low_half = static_cast<uint32_t>(id);
  EXPECT_EQ(parse_restore_id(format_restore_id(id)), id);
  EXPECT_EQ(id_from(low_half), id);
  shape.members.back().endpoint += '0';
  EXPECT_NE(id_from(low_half), id);
  shape.members.back().endpoint.pop_back();
  append("later", 1);
  back_up();
  EXPECT_NE(id_from(low_half), id);
}

// Damage sends a sequencer back to its other file, or to the frames before the bad one.
TEST(FirstStartAfterARestore, SurvivesDamageThatTakesASequencerBackToTheRestore) {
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
