// Whole clusters in which some machines are slow or far.
#include <gmock/gmock.h>

#include "sim/scale/scale_run.h"

namespace metalog::sim {
namespace {

TEST(SlowMachines, SequencersThatAreShortOfPacketsCostTimeAndNoSteps) {
  constexpr ScaleOptions kShape{
      .racks = 9, .engines_in_rack = 1, .shards_for_rack = 2, .steps_per_second_in_rack = 300};
  ScaleRun run(kShape);
  const auto limit_sequencers = [&](uint64_t packets_per_second) {
    for (Host* host : run.cluster().hosts(Role::kSequencer))
      host->options.link.packets_per_second = packets_per_second;
  };
  run.run_for(100ms);
  limit_sequencers(2500);
  run.run_for(500ms);
  const Window slow = run.run_for(2s);
  EXPECT_GT(slow.per_second(slow.steps.finished), 0.85 * kShape.racks * kShape.steps_per_second_in_rack);
  EXPECT_LT(slow.steps.whole.mean_ms(), 300);
  EXPECT_EQ(slow.new_epochs, 0);

  limit_sequencers(0);
  run.run_for(500ms);
  EXPECT_LT(run.run_for(100ms).longest_wait, 60ms);
  EXPECT_THAT(run.cluster().evidence().problems(), testing::IsEmpty());
}

// One seed gives anything from 0.8 to 2.4 suspects, and a longer run stays near its seed's figure.
TEST(SlowMachines, StallsAllOverTheClusterSendFewRequestsPastTheirGateways) {
  constexpr uint64_t kSeeds = 4;
  double suspects = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    ScaleRun run({.seed = seed,
                  .racks = 6,
                  .engines_in_rack = 1,
                  .storage_for_rack = 8,
                  .shards_for_rack = 8,
                  .steps_per_second_in_rack = 1500,
                  .stalls_per_second = 6});
    run.run_for(200ms);
    for (int i = 0; i < 10; ++i) suspects += run.run_for(30ms).suspects / 10;
    EXPECT_THAT(run.cluster().evidence().problems(), testing::IsEmpty()) << "seed " << seed;
  }
  EXPECT_LT(suspects / kSeeds, 2);
}

// Its round trip is 80 ms.
class FarEngine : public testing::Test {
 protected:
  FarEngine() {
    cluster.settle();
    far.options.link.delay = 40ms;
    for (int i = 0; i < 100; ++i) EXPECT_TRUE(cluster.engine(0).latest("tag").ok());
    cluster.network().add_filter([this](const Host& from, const Host& /*to*/, const Message& message) {
      sent[message.type] += &from == &far ? 1 : 0;
      return Treatment::kDeliver;
    });
  }
  void TearDown() override { EXPECT_EQ(cluster.verdict(), ""); }

  std::map<uint8_t, int> sent;
  SimCluster cluster;
  Host& far = *cluster.hosts(Role::kEngine)[0];
};

TEST_F(FarEngine, AsksOnlyAMajorityForEachBarrierAndOnlyOnce) {
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(cluster.engine(0).latest("tag").ok());
  EXPECT_LE(sent[wire::BarrierRequest::kType], 2 * 10 + 1);
}

TEST_F(FarEngine, AsksOnlyOnceForAnEntryThatItHasMissed) {
  const size_t filter = cluster.drop({.types = {wire::Update::kType}, .to = {&far}});
  const SeqNum seq = cluster.engine(1).append("tag", "missed").seq;
  cluster.network().remove_filter(filter);
  EXPECT_THAT(cluster.engine(0).latest("tag").seqs(), testing::ElementsAre(seq));
  EXPECT_EQ(sent[wire::CatchUp::kType], 1);
}

}  // namespace
}  // namespace metalog::sim
