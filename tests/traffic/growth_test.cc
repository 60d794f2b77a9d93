// No node's frames or peers grow with the cluster. Low limits on peers stand in for a large one.
#include <gmock/gmock.h>

#include "sim/scale/scale_run.h"

namespace metalog::sim {
namespace {

constexpr uint32_t kFanOut = 6;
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

}  // namespace
}  // namespace metalog::sim
