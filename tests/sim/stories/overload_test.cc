// One role is so short of CPU that its queue outlasts every timeout.
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class Overload : public Story {
 protected:
  // A second brings about twice what the role can take.
  static constexpr size_t kStepsPerMs = 30;

  Overload() : Story(large_cluster(60, 4)) {
    spread_out(cluster);
    load.run_for(200ms, 5);
    load.finish();
  }

  void set_cost(Role role, Duration cost) {
    for (Host* host : cluster.hosts(role)) host->options.message_cost = cost;
  }
  double repeats_for_each_request() {
    return (load.total("engine_resent_appends_total") + load.total("engine_hedges_total")) /
           (2.0 * static_cast<double>(load.started()));
  }
  void expect_calm() {
    load.run_for(200ms, 5);
    EXPECT_LT(load.finish(), 100ms);
  }

  Load load{cluster};
};

TEST_F(Overload, BusyRelaysBringFewRepeats) {
  set_cost(Role::kRelay, 25us);
  load.run_for(1s, kStepsPerMs);
  EXPECT_LT(load.finish(), 1200ms);
  EXPECT_LT(repeats_for_each_request(), 0.25);
  expect_calm();
}

TEST_F(Overload, BusyStorageBringsNoRowOfFailovers) {
  set_cost(Role::kStorage, 140us);
  load.run_for(1s, kStepsPerMs);
  EXPECT_LT(load.finish(), 1500ms);
  EXPECT_LT(repeats_for_each_request(), 0.25);
  expect_calm();
}

// Each message to a relay other than the usual one is a packet of its own.
TEST_F(Overload, AReplicasHiccupsSendLittleThroughSpareRelays) {
  std::map<const Host*, std::map<const Host*, size_t>> sent;
  const size_t filter = network().add_filter([&](const Host& from, const Host& to, const Message&) {
    if (role_of(to.address()) == Role::kRelay && role_of(from.address()) == Role::kEngine) ++sent[&from][&to];
    return Treatment::kDeliver;
  });
  for (size_t i = 0; i < 10; ++i) {
    cluster.storage(i % 6).pause();
    load.run_for(40ms, kStepsPerMs);
    cluster.storage(i % 6).resume();
    load.run_for(60ms, kStepsPerMs);
  }
  network().remove_filter(filter);
  size_t to_spares = 0;
  for (const auto& [engine, counts] : sent) {
    size_t most = 0;
    for (const auto& [relay, count] : counts) {
      to_spares += count;
      most = std::max(most, count);
    }
    to_spares -= most;
  }
  EXPECT_LE(to_spares / sent.size(), 12) << "ten are the comparisons of a second";
}

}  // namespace
}  // namespace metalog::sim
