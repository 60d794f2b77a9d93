// A node that answers may still get nothing done: its disk may hang, or some of its links may be cut.
#include <gmock/gmock.h>

#include "sequencer/rig.h"

namespace metalog::test {
namespace {

using testing::HasSubstr;

void hang_disk(Host& host) { host.disk().options = {.min_latency = 1h, .max_latency = 1h}; }

TEST(AHungDisk, WinsNoElectionAgainAndAgain) {
  for (const size_t which : {0, 1}) {
    Rig rig;
    rig.load(20ms);
    Host& leader = rig.leader();
    hang_disk(*rig.followers()[which]);
    rig.world.run_for(300ms);
    leader.pause();
    rig.world.run_for(500ms);
    leader.resume();
    EXPECT_TRUE(rig.orders_within(2s)) << which;
  }
}

TEST(AHungDisk, MakesItsSequencerUnhealthyAndNoOtherSafeToStop) {
  Rig rig;
  rig.load(20ms);
  Host& hung = *rig.followers()[0];
  hang_disk(hung);
  rig.world.run_for(3s);
  EXPECT_THAT(hung.health().problem, HasSubstr("disk"));
  for (const Host* sequencer : rig.sequencers) {
    EXPECT_EQ(rig.status_of(sequencer->name()).up, sequencer != &hung);
    EXPECT_EQ(rig.status_of(sequencer->name()).safe_to_stop, sequencer == &hung);
  }
}

TEST(AHungDisk, CostsItsSequencerTheLead) {
  Rig rig;
  rig.load(20ms);
  rig.world.network().partition({&rig.leader()}, {rig.followers()[0]});
  hang_disk(rig.leader());
  rig.world.run_for(100ms);
  EXPECT_TRUE(rig.orders_within(4s));
}

TEST(AHungDisk, CountsTowardNoLeadersMajority) {
  Rig rig({.sequencers = 5});
  rig.load(20ms);
  const std::vector<Host*> followers = rig.followers();
  rig.world.network().partition({&rig.leader()}, {followers[0], followers[1]});
  rig.world.network().partition({followers[2]}, {followers[0], followers[1]});
  hang_disk(*followers[2]);
  rig.world.run_for(100ms);
  EXPECT_TRUE(rig.orders_within(8s));
}

TEST(HungDisks, OnAllSequencersStopNoBarriers) {
  Rig rig;
  rig.load(20ms);
  for (Host* sequencer : rig.sequencers) hang_disk(*sequencer);
  rig.world.run_for(5s);
  EXPECT_TRUE(rig.gets_barrier());
}

TEST(SafeToStop, IsNoLeaderWhoseFollowersCannotReachEachOther) {
  Rig rig;
  rig.world.network().partition({rig.followers()[0]}, {rig.followers()[1]});
  rig.world.run_for(3s);
  for (const Host* sequencer : rig.sequencers)
    EXPECT_EQ(rig.status_of(sequencer->name()).safe_to_stop, sequencer != &rig.leader());
  EXPECT_EQ(rig.status().additions.unreachable.size(), 2);
  rig.world.network().heal();
  rig.world.run_for(3s);
  EXPECT_TRUE(rig.status_of(rig.leader().name()).safe_to_stop);
  EXPECT_THAT(rig.status().additions.unreachable, testing::IsEmpty());
}

TEST(SafeToStop, IsNoStorageNodeBesideAFullOne) {
  Rig rig;
  rig.knobs(*rig.stores[0]).disk_full = true;
  rig.world.run_for(500ms);
  for (const Host* store : rig.stores)
    EXPECT_EQ(rig.status_of(store->name()).safe_to_stop, store == rig.stores[0]);
}

TEST(Status, NamesTheEnginesOfTheLeadersFileThatDoNotRun) {
  Rig rig({.engines = {"probe", "missing"}});
  rig.world.run_for(200ms);
  EXPECT_THAT(rig.status().extras.absent_engines, testing::ElementsAre("missing"));
}

double lag_ms(Rig& rig) {
  rig.load();
  EXPECT_TRUE(rig.orders_within(1s));
  return static_cast<double>(rig.probe->env().wall_clock_ms()) - static_cast<double>(rig.state().time_ms());
}

TEST(AWrongClock, SetsNoTimeAfterTheLeaderIsLost) {
  for (const auto error : {1h, -1h}) {
    for (const size_t which : {0, 1}) {
      Rig rig;
      rig.followers()[which]->jump_wall_clock(error);
      rig.world.run_for(8s);
      rig.leader().power_loss();
      rig.world.run_for(1s);
      EXPECT_NEAR(lag_ms(rig), 0, 100);
    }
  }
}

TEST(AWrongClock, CountsNoLongerOnceItsSequencerHasStopped) {
  Rig rig;
  const std::vector<Host*> followers = rig.followers();
  followers[0]->jump_wall_clock(1h);
  rig.world.run_for(1s);
  followers[0]->power_loss();
  rig.world.run_for(2s);
  followers[1]->jump_wall_clock(1h);
  rig.world.run_for(1s);
  EXPECT_NEAR(lag_ms(rig), 0, 100);
}

}  // namespace
}  // namespace metalog::test
