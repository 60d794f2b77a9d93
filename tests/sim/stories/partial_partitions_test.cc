// Some links fail for good, and calls take the ways that are left.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class PartialPartition : public Story {
 protected:
  using Story::Story;

  // Of 1,000 appends and reads, which engine 0 gets at a steady rate.
  size_t count_failed_calls(size_t data_bytes = 0) {
    std::vector<Pending> calls;
    for (int i = 0; i < 500; ++i, cluster.run_for(10ms)) {
      calls.push_back(
          engine(0).start(append_of(tag, text(++appends_), {.data = std::string(data_bytes, 'd')}), 1s));
      calls.push_back(engine(0).start(Read{.tag = tag, .limit = 1, .backward = true}, 1s));
    }
    return std::ranges::count_if(calls, [&](const Pending& call) { return !engine(0).await(call).ok(); });
  }

 private:
  size_t appends_ = 0;
};

struct FourEngines : PartialPartition {
  FourEngines() : PartialPartition({.engines = 4}) {}

  void expect_the_lead_to_stay() {
    const Term term = cluster.state().term();
    cluster.run_for(30s);
    EXPECT_EQ(cluster.state().term(), term);
  }
};

TEST_F(FourEngines, GetALeaderThatAllOfThemReach) {
  put_firewall(network(), {&engine(0).host(), &engine(1).host()}, cluster.leader()->loops);
  cluster.run_for(8s);
  EXPECT_EQ(count_failed_calls(), 0);
  expect_the_lead_to_stay();
}

TEST_F(FourEngines, KeepTheirLeaderIfEachSequencerIsMissedByOne) {
  for (size_t i = 0; i < 3; ++i) put_firewall(network(), {&engine(i).host()}, cluster.sequencer(i).loops);
  expect_the_lead_to_stay();
}

TEST_F(FourEngines, OneThatHearsNobodyDoesNotChaseTheLeadRound) {
  cluster.drop({.from = cluster.hosts(Role::kSequencer), .to = {&engine(3).host()}});
  cluster.run_for(20s);
  expect_the_lead_to_stay();
}

// The parameter is the number of relays.
struct TwoGroups : PartialPartition, testing::WithParamInterface<size_t> {
  TwoGroups() : PartialPartition({.storage_nodes = 6, .engines = 1, .relays = GetParam()}) {
    cluster.run_for(3s);
  }
};

INSTANTIATE_TEST_SUITE_P(Relays, TwoGroups, testing::Values(0, 1));

TEST_P(TwoGroups, APrimaryThatMissesTheOtherIsReplaced) {
  const Node& sick = cluster.primary(0);
  for (const Host* other : replicas_of(1)) {
    network().refuse_dials(sick.host(), *other);
    network().refuse_dials(*other, sick.host());
  }
  EXPECT_TRUE(engine(0).call(append_of(tag, "first", {.also = {other_tag}}), 10s).ok());
  cluster.run_for(10s);
  const Epoch epoch = shard(0).epoch;
  for (int i = 0; i < 20; ++i, cluster.run_for(1s))
    ASSERT_TRUE(engine(0).call(append_of(tag, text(i), {.also = {other_tag}}), 1s).ok());
  EXPECT_EQ(shard(0).epoch, epoch);
}

struct TwoGroupsBehindRelays : TwoGroups {
  Node& used_relay() { return cluster.relay(cluster.relay(0).host().metric("relay_engines") > 0 ? 0 : 1); }
};

INSTANTIATE_TEST_SUITE_P(Relays, TwoGroupsBehindRelays, testing::Values(1, 2));

TEST_P(TwoGroupsBehindRelays, ABusyEngineGoesAroundOneThatMissesAGroup) {
  const Node& relay = used_relay();
  put_firewall(network(), relay.loops, replicas_of(0));
  cluster.run_for(5s);
  ASSERT_EQ(relay.host().metric("relay_engines"), 1);
  EXPECT_EQ(count_failed_calls(), 0);
  network().heal();
  cluster.run_for(5s);
  const double passed = relay.host().metric("relay_requests_total");
  EXPECT_EQ(count_failed_calls(), 0);
  EXPECT_GE(relay.host().metric("relay_requests_total"), passed + 500);
}

struct ASoleRelay : PartialPartition {
  ASoleRelay() : PartialPartition({.engines = 1, .relays = 1}) { cluster.run_for(3s); }
};

// As in TCP, a large message holds up all that follow, until the connection is given up.
TEST_F(ASoleRelay, ThatLosesLargePacketsIsLeftUntilItIsMended) {
  Host& relay = cluster.relay(0).host();
  Host& sender = engine(0).host();
  bool is_stuck = false;
  const size_t small_mtu =
      network().add_filter([&](const Host& from, const Host& to, const Message& message) {
        if (&from != &sender || &to != &relay) return Treatment::kDeliver;
        if (message.body.size() > 1400 && !std::exchange(is_stuck, true)) {
          cluster.world().scheduler().after(1s, [&] {
            is_stuck = false;
            network().hang_up(relay, sender.address());
          });
        }
        return is_stuck ? Treatment::kDrop : Treatment::kDeliver;
      });
  for (int i = 0; i < 4; ++i) count_failed_calls(4 * kKiB);
  EXPECT_LT(count_failed_calls(4 * kKiB) + count_failed_calls(4 * kKiB), 200);
  network().remove_filter(small_mtu);
  cluster.run_for(40s);
  EXPECT_EQ(relay.metric("relay_engines"), 1);
}

}  // namespace
}  // namespace metalog::sim
