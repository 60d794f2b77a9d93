// Relays take their work to the members of a group that have room for it.
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

ClusterOptions four_groups() {
  ClusterOptions options = large_cluster(24, 12);
  options.storage_nodes = 12;
  options.shards = 24;
  return options;
}

class GatewayRoom : public Story {
 protected:
  static constexpr double kStepsPerMs = 12;

  GatewayRoom() : Story(four_groups()) {
    spread_out(cluster);
    cluster.run_for(3s);
  }

  double avoided() {
    double sum = 0;
    for (const Host* relay : cluster.hosts(Role::kRelay)) sum += relay->metric("relay_avoided_gateways");
    return sum;
  }

  // Of an even share of the fetches.
  double share_of_slow() {
    const double fetches = slow.metric("storage_fetches_total");
    const double reads = load.total("engine_reads_total");
    load.run_for(300ms, kStepsPerMs);
    return 12 * (slow.metric("storage_fetches_total") - fetches) / (load.total("engine_reads_total") - reads);
  }

  Host& slow = *cluster.hosts(Role::kStorage)[0];
  Load load{cluster};
};

// It is not slow enough for engines to suspect it.
TEST_F(GatewayRoom, ALoopThatAnswersLateShedsItsFetchesAndGetsThemBackLater) {
  load.run_for(700ms, kStepsPerMs);
  const double calm = share_of_slow();
  EXPECT_EQ(avoided(), 0);

  slow.options.link.delay = 5ms;
  load.run_for(2s, kStepsPerMs);
  EXPECT_GE(avoided(), 2);
  EXPECT_LT(share_of_slow(), 0.6 * calm);
  load.finish();

  slow.options.link.delay = 0s;
  cluster.run_for(17s);
  EXPECT_EQ(avoided(), 0);
  EXPECT_GT(share_of_slow(), 0.8 * calm);
  load.finish();
}

}  // namespace
}  // namespace metalog::sim
