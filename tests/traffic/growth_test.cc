// No node's frames or peers grow with the cluster. Low limits on peers stand in for a large one.
#include <gmock/gmock.h>

#include "sim/scale/scale_run.h"

namespace metalog::sim {
namespace {

constexpr uint32_t kFanOut = 6;
constexpr size_t kPeersInGrid = 8;
constexpr size_t kOtherSequencers = 4;
constexpr size_t kWitnesses = 9;

ScaleOptions shape(size_t racks) {
  return {.racks = racks,
          .engines_in_rack = 1,
          .shards_for_rack = 2,
          .steps_per_second_in_rack = 3000.0 / static_cast<double>(racks),
          .tuning = {.fan_out = kFanOut}};
}

Usage calm_leader(ScaleRun& run) {
  run.run_for(300ms);
  return run.run_for(100ms).busiest_of(Role::kSequencer);
}

TEST(Growth, FourTimesTheRacksGiveTheLeaderNoMorePeersOrFrames) {
  ScaleRun small(shape(kFanOut));
  ScaleRun large(shape(size_t{4} * kFanOut));
  const Usage few = calm_leader(small);
  const Usage many = calm_leader(large);
  EXPECT_EQ(few.peers, kFanOut + kOtherSequencers + kWitnesses);
  EXPECT_EQ(many.peers, few.peers);
  EXPECT_LT(many.packets, few.packets * 5 / 4);
}

TEST(Growth, NobodyGoesPastTheHubsWhileNodesAreLostOrComeBack) {
  const ScaleOptions options = shape(size_t{3} * kFanOut);
  ScaleRun run(options);
  calm_leader(run);
  for (const std::vector<Node*>& victims : {{run.cluster().leader()}, {run.hubs().front()}, run.a_third()}) {
    for (const auto action : {&Node::power_loss, &Node::boot}) {
      for (const Node* victim : victims) (victim->*action)();
      const Window window = run.run_for(500ms);
      EXPECT_LE(window.busiest_of(Role::kSequencer).peers, kFanOut + kOtherSequencers + kWitnesses)
          << victims.size();
      EXPECT_GT(window.per_second(window.steps.finished), 0.9 * 3000) << victims.size();
    }
  }
  EXPECT_THAT(run.cluster().evidence().problems(), testing::IsEmpty());
}

// The most that any node of each role has had, in calm and through each fault and its end.
struct Busiest {
  std::array<Usage, kRoles> calm{};
  std::array<Usage, kRoles> in_faults{};
};

Busiest busiest_in_a_grid(size_t racks) {
  ScaleOptions options = shape(racks);
  options.steps_per_second_in_rack = 100;
  options.tuning.most_peers_without_grid = options.tuning.peers_in_grid = kPeersInGrid;
  ScaleRun run(options);
  run.run_for(300ms);
  Busiest busiest{run.run_for(200ms).busiest};
  const auto watch = [&] {
    const Window window = run.run_for(300ms);
    for (size_t role = 0; role < kRoles; ++role) {
      Usage& most = busiest.in_faults[role];
      most.packets = std::max(most.packets, window.busiest[role].packets);
      most.peers = std::max(most.peers, window.busiest[role].peers);
    }
  };
  for (const std::vector<Node*>& victims : {{run.cluster().leader()}, {run.hubs().front()}, run.a_third()}) {
    for (const Node* victim : victims) victim->host().options.link.packets_per_second /= 8;
    watch();
    for (const Node* victim : victims) victim->host().options.link = options.link;
    for (const auto action : {&Node::power_loss, &Node::boot}) {
      for (const Node* victim : victims) (victim->*action)();
      watch();
    }
  }
  EXPECT_THAT(run.cluster().evidence().problems(), testing::IsEmpty());
  return busiest;
}

TEST(Growth, InAGridTwiceTheRacksGiveNoRoleManyMorePeersOrFrames) {
  const Busiest few = busiest_in_a_grid(24);
  const Busiest many = busiest_in_a_grid(48);
  for (const Role role : {Role::kSequencer, Role::kRelay, Role::kStorage}) {
    const auto index = static_cast<size_t>(role);
    EXPECT_LE(many.calm[index].packets, few.calm[index].packets * 3 / 2) << index;
    EXPECT_LE(many.in_faults[index].packets, few.in_faults[index].packets * 3 / 2) << index;
    EXPECT_LE(many.calm[index].peers, few.calm[index].peers * 3 / 2) << index;
    // A relay may then write to every loop of its column, and try four partners in each column or be tried.
    constexpr size_t kColumns = 32 / kPeersInGrid;
    const size_t of_relay = 4 * kPeersInGrid + 8 * kColumns + size_t{3} * kFanOut;
    EXPECT_LE(many.in_faults[index].peers,
              role == Role::kRelay ? of_relay : few.in_faults[index].peers * 3 / 2)
        << index;
  }
}

}  // namespace
}  // namespace metalog::sim
