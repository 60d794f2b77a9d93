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

}  // namespace
}  // namespace metalog::sim
