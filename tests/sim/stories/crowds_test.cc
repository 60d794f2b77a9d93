// What many engines must not all do at once.
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr size_t kEngines = 160;

class Crowds : public Story {
 protected:
  Crowds() : Story(large_cluster(kEngines, 10)) {
    spread_out(cluster);
    load.run_for(200ms, 1);
    load.finish();
  }

  void each(Role role, void (Host::*action)()) {
    for (Host* host : cluster.hosts(role)) (host->*action)();
  }
  uint64_t said_to(Role role) { return network().traffic(Role::kEngine, role).messages; }
  size_t connections_to(Role role) { return network().connections(Role::kEngine, role); }

  Load load{cluster};
};

TEST_F(Crowds, AStallOfAllRelaysSendsNoEnginePastThem) {
  const uint64_t to_sequencers = said_to(Role::kSequencer);
  each(Role::kRelay, &Host::pause);
  load.run_for(300ms, 1);
  each(Role::kRelay, &Host::resume);
  EXPECT_LT(load.finish(), 500ms);
  EXPECT_EQ(said_to(Role::kSequencer), to_sequencers);
  EXPECT_EQ(said_to(Role::kStorage), 0);
}

TEST_F(Crowds, ASlowElectionMakesNoEngineDialAnotherRelay) {
  const size_t before = connections_to(Role::kRelay);
  each(Role::kSequencer, &Host::pause);
  load.run_for(500ms, 1);
  each(Role::kSequencer, &Host::resume);
  load.finish();
  EXPECT_LE(connections_to(Role::kRelay), before + kEngines / 10);
}

TEST_F(Crowds, AfterALongTimeWithoutALeaderNoEngineDialsTheReplicas) {
  each(Role::kSequencer, &Host::pause);
  load.run_for(3s, 1);
  each(Role::kSequencer, &Host::resume);
  load.run_for(300ms, 1);
  load.finish();
  EXPECT_EQ(said_to(Role::kStorage), 0);
}

TEST_F(Crowds, EnginesThatJoinUnderLoadDialNoReplica) {
  for (size_t i = 0; i < kEngines; ++i) restart_engine(i);
  load.start(10 * kEngines);
  load.finish();
  EXPECT_EQ(said_to(Role::kStorage), 0);
}

TEST_F(Crowds, SlowHandshakesDoNotMakeEveryEngineDialEveryRelay) {
  const size_t filter = cluster.hold({.to = cluster.hosts(Role::kEngine)});
  cluster.run_for(1500ms);
  network().remove_filter(filter);
  EXPECT_LE(connections_to(Role::kRelay), 7 * kEngines);
}

TEST_F(Crowds, WithAllRelaysDeadEnginesGoDirectlyBitByBitAndLaterHangUp) {
  each(Role::kRelay, &Host::crash);
  size_t most_new = 0;
  for (int i = 0; i < 25; ++i) {
    const size_t before = connections_to(Role::kStorage);
    load.run_for(100ms, 1);
    most_new = std::max(most_new, connections_to(Role::kStorage) - before);
  }
  EXPECT_LT(load.finish(), 4s);
  EXPECT_LT(most_new, connections_to(Role::kStorage) / 4);

  each(Role::kRelay, &Host::boot);
  cluster.run_for(5s);
  EXPECT_EQ(connections_to(Role::kStorage), 0);
  load.run_for(200ms, 1);
  EXPECT_LT(load.finish(), 100ms);
  EXPECT_EQ(connections_to(Role::kStorage), 0);
}

TEST_F(Crowds, APausedRelayOrPrimaryCostsLittleTime) {
  for (const Node* victim : {&cluster.relay(0), &cluster.primary(0)}) {
    victim->pause();
    load.run_for(400ms, 20);
    EXPECT_LT(load.finish(), 250ms) << victim->member.name;
    victim->resume();
  }
}

TEST_F(Crowds, FortyThousandStepsGoOnSoonAfterTheLeaderIsLost) {
  cluster.leader()->power_loss();
  load.start(40'000);
  EXPECT_LT(load.finish(), 300ms);
}

}  // namespace
}  // namespace metalog::sim
