// Each relay stands in a rack with its engines, a long way from the other machines.
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class RelayRacks : public Story {
 protected:
  static constexpr size_t kRacks = 6;
  static constexpr size_t kEnginesInEach = 4;

  static ClusterOptions racked() {
    ClusterOptions options = large_cluster(kRacks * kEnginesInEach, kRacks);
    options.racks = true;
    return options;
  }

  RelayRacks() : Story(racked()) {
    network().options.min_delay = 500us;
    network().options.max_delay = 1500us;
    load.run_for(300ms, 10);
  }

  // What engines sent to other racks' relays, for each step, during this much load.
  double strays_in(Duration duration) {
    size_t strays = 0;
    const size_t filter = network().add_filter([&](const Host& from, const Host& to, const Message& message) {
      if (message.type == wire::Fetch::kType && role_of(from.address()) == Role::kEngine) {
        const size_t rack = std::stoul(from.name().substr(Bytes("engine").size())) % kRacks;
        strays += &to == &cluster.relay(rack).host() ? 0 : 1;
      }
      return Treatment::kDeliver;
    });
    const size_t before = load.started();
    load.run_for(duration, 10);
    network().remove_filter(filter);
    return static_cast<double>(strays) / static_cast<double>(load.started() - before);
  }

  Load load{cluster};
};

TEST_F(RelayRacks, AnEngineUsesItsOwnRacksRelayAndReturnsSoonAfterAHiccup) {
  EXPECT_EQ(strays_in(200ms), 0);
  cluster.relay(0).pause();
  EXPECT_GT(strays_in(400ms), 0.5 / kRacks);
  cluster.relay(0).resume();
  load.run_for(600ms, 10);
  EXPECT_EQ(strays_in(200ms), 0);
  EXPECT_LT(load.finish(), 250ms);
}

TEST_F(RelayRacks, JitterMovesNoRequestOffItsGateway) {
  std::set<std::pair<const Host*, const Host*>> pairs;
  network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    if (message.type == wire::Fetch::kType && role_of(from.address()) == Role::kRelay)
      pairs.emplace(&from, &to);
    return Treatment::kDeliver;
  });
  load.run_for(500ms, 20);
  EXPECT_EQ(pairs.size(), kRacks * 2);
}

TEST_F(RelayRacks, AShardWhoseReplicasCannotReachTheLeaderGoesOnThroughItsRelays) {
  cluster.drop({.from = cluster.hosts(Role::kStorage), .to = cluster.leader()->loops});
  load.run_for(300ms, 10);
  EXPECT_LT(load.finish(), 150ms);
}

}  // namespace
}  // namespace metalog::sim
