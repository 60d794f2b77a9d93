// A read that fails at a boot proves nothing about the bytes.
#include <gmock/gmock.h>

#include "sequencer/rig.h"

namespace metalog::test {
namespace {

struct FailingReads {
  friend void PrintTo(const FailingReads& fault, std::ostream* out) { *out << fault.sequencers; }

  size_t sequencers = 0;
  sim::Unreadable reads;
};

class UnreadableMetalog : public testing::TestWithParam<FailingReads> {};
INSTANTIATE_TEST_SUITE_P(Faults, UnreadableMetalog,
                         testing::Values(FailingReads{1, {.name = "metalog-", .times = 1}},
                                         FailingReads{1, {.name = "metalog-"}},
                                         FailingReads{1, {.name = "metalog-", .begin = kBlockBytes}},
                                         FailingReads{3, {.name = "metalog-", .times = 1}},
                                         FailingReads{3, {.name = "metalog-"}}));

// The stores come back empty, so they consent to any metalog. The probe fails if that has changed.
TEST_P(UnreadableMetalog, OnEverySequencerLosesNothing) {
  Rig rig({.sequencers = GetParam().sequencers});
  for (int i = 0; i < 5; ++i) rig.command(wire::TrimCommand{SeqNum(1)});
  rig.world.run_for(10ms);
  const MetaIndex committed = rig.state().index();
  for (Host* store : rig.stores) store->crash();
  for (Host* sequencer : rig.sequencers) {
    sequencer->disk().options.unreadable = GetParam().reads;
    restart(*sequencer);
  }
  for (Host* store : rig.stores) store->boot();
  rig.world.run_for(3s);
  for (Host* sequencer : rig.sequencers) sequencer->disk().options.unreadable.reset();
  ASSERT_TRUE(rig.world.run_until([&] { return rig.all_vote() && rig.state().index() > committed; }, 5s));
}

TEST(BadSector, OnOneSequencerOfThreeIsMendedFromTheOthers) {
  Rig rig;
  rig.load();
  rig.sequencers[0]->disk().options.unreadable = {.name = "metalog-"};
  restart(*rig.sequencers[0]);
  EXPECT_TRUE(rig.world.run_until([&] { return rig.all_vote(); }, 1s));
}

TEST(FailedReads, LeaveNoOlderFileToBeTakenForTheNewest) {
  Rig rig({.snapshot_every_entries = 1000});
  // Each boot writes a checkpoint, so both files get later generations than an empty disk's first.
  for (int i = 0; i < 3; ++i) {
    for (Host* sequencer : rig.sequencers) restart(*sequencer);
    ASSERT_TRUE(rig.world.run_until([&] { return rig.all_vote(); }));
  }
  for (Host* sequencer : rig.sequencers) {
    sequencer->disk().options.unreadable = {.name = "metalog-"};
    restart(*sequencer);
    ASSERT_TRUE(rig.world.run_until([&] { return rig.all_vote(); }));
    sequencer->disk().options.unreadable.reset();
    rig.world.run_for(50ms);
  }
  const MetaIndex committed = rig.highest_commit();
  for (Host* sequencer : rig.sequencers) restart(*sequencer);
  EXPECT_GT(rig.leader().metric("sequencer_commit_index"), committed.value);
}

TEST(FailedReads, AreNoSecondLostDisk) {
  Rig rig;
  const std::vector<Host*> followers = rig.followers();
  Host& unread = rig.leader();
  followers[0]->crash();
  for (int i = 0; i < 20; ++i) rig.command(wire::TrimCommand{SeqNum(1)});
  const MetaIndex committed = rig.highest_commit();
  unread.disk().options.unreadable = {.name = "metalog-"};
  restart(unread);
  restart_with(*followers[1], {});
  followers[0]->boot();
  rig.world.run_for(30s);
  EXPECT_EQ(rig.find_leader(), nullptr);
  unread.disk().options.unreadable.reset();
  EXPECT_GT(rig.leader().metric("sequencer_commit_index"), committed.value);
}

TEST(BadSector, PastTheEndOfTheMetalogStopsNoSoleSequencer) {
  Rig rig({.sequencers = 1});
  rig.world.run_for(10ms);
  const MetaIndex committed = rig.state().index();
  rig.sequencers[0]->disk().options.unreadable = {.name = "metalog-", .begin = 124 * kKiB};
  restart(*rig.sequencers[0]);
  EXPECT_TRUE(rig.world.run_until([&] { return rig.state().index() > committed; }, 1s));
}

}  // namespace
}  // namespace metalog::test
