#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class Relays : public Story {
 protected:
  Relays() : Story({.engines = 6, .relays = 2}) { cluster.run_for(100ms); }

  uint64_t messages(Role from, Role to) { return network().traffic(from, to).messages; }
  double total(Bytes name) {
    return cluster.relay(0).host().metric(name) + cluster.relay(1).host().metric(name);
  }
  bool uses(size_t index, const Node& relay) {
    const double before = relay.host().metric("relay_fence_requests_total");
    engine(index).tail();
    return relay.host().metric("relay_fence_requests_total") > before;
  }
  // Each engine appends and reads. Returns the longest that any of them took, in simulated time.
  Duration step_everywhere() {
    Duration longest{};
    for (size_t i = 0; i < cluster.options().engines; ++i) {
      const Time began = cluster.world().now();
      const Answer appended = engine(i).append(tag, text("step", ++steps_));
      EXPECT_TRUE(appended.ok()) << appended;
      EXPECT_THAT(engine((i + 1) % cluster.options().engines).latest(tag).seqs(), ElementsAre(appended.seq));
      longest = std::max(longest, cluster.world().now() - began);
    }
    return longest;
  }

 private:
  size_t steps_ = 0;
};

TEST_F(Relays, CarryAllThatEnginesSay) {
  const auto direct = [&] {
    return messages(Role::kEngine, Role::kSequencer) + messages(Role::kSequencer, Role::kEngine) +
           messages(Role::kEngine, Role::kStorage);
  };
  const uint64_t before = direct();
  step_everywhere();
  cluster.run_for(3s);
  EXPECT_EQ(direct(), before);
}

TEST_F(Relays, APausedOneCostsNoFailoverAndLittleTime) {
  const Epoch epoch = shard(0).epoch;
  for (const size_t victim : {0, 1}) {
    cluster.relay(victim).pause();
    EXPECT_LT(step_everywhere(), 100ms);
    cluster.run_for(1s);
    EXPECT_LT(step_everywhere(), 10ms);
    cluster.relay(victim).resume();
    cluster.run_for(5s);
  }
  EXPECT_EQ(shard(0).epoch, epoch);
}

TEST_F(Relays, ASlowOneIsLeftAndLaterTakenBack) {
  Host& relay = cluster.relay(0).host();
  const double subscribers = relay.metric("relay_subscribers");
  ASSERT_GT(subscribers, 0);
  const HostOptions healthy = relay.options;
  relay.options.min_turn_delay = relay.options.max_turn_delay = 60ms;
  for (int i = 0; i < 20; ++i) step_everywhere();
  EXPECT_LT(step_everywhere(), 10ms);
  relay.options = healthy;
  cluster.run_for(5s);
  EXPECT_EQ(relay.metric("relay_subscribers"), subscribers);
}

TEST_F(Relays, OneThatLostTheSequencersGivesNoStaleBarrier) {
  size_t unharmed = 0;
  while (!uses(unharmed, cluster.relay(1))) ++unharmed;
  network().partition(cluster.relay(0).loops, cluster.hosts(Role::kSequencer));
  const SeqNum seq = engine(unharmed).append(tag, "unseen").seq;
  std::vector<Pending> tails;
  tails.reserve(6);
  for (size_t i = 0; i < 6; ++i) tails.push_back(engine(i).start(Read{.limit = 0}));
  for (size_t i = 0; i < 6; ++i) EXPECT_EQ(engine(i).await(tails[i]).upto, seq);
  EXPECT_LT(step_everywhere(), 250ms);
}

TEST_F(Relays, WithAllOfThemDownNodesGoDirect) {
  cluster.relay(0).crash();
  cluster.relay(1).crash();
  EXPECT_LT(step_everywhere(), 250ms);
  cluster.relay(0).boot();
  cluster.run_for(5s);
  EXPECT_EQ(total("relay_subscribers"), 6 + 3);
}

TEST_F(Relays, TheyFollowANewLeader) {
  cluster.leader()->power_loss();
  EXPECT_LT(step_everywhere(), 300ms);
}

TEST_F(Relays, BarriersAndEqualFetchesAreMerged) {
  const SeqNum seq = append(tag, "hot");
  cluster.run_for(5ms);
  const double rounds = total("relay_fence_rounds_total");
  for (Node* relay : cluster.nodes(Role::kRelay)) relay->pause();
  std::vector<Pending> reads;
  reads.reserve(6);
  for (size_t i = 0; i < 6; ++i)
    reads.push_back(engine(i).start(Read{.tag = tag, .limit = 1, .backward = true}));
  cluster.run_for(500us);
  for (Node* relay : cluster.nodes(Role::kRelay)) relay->resume();
  for (size_t i = 0; i < 6; ++i) EXPECT_THAT(engine(i).await(reads[i]).seqs(), ElementsAre(seq));
  EXPECT_GE(total("relay_merged_fetches_total"), 4);
  EXPECT_LE(total("relay_fence_rounds_total"), rounds + 2);
}

}  // namespace
}  // namespace metalog::sim
