// A large cluster under load, on machines that each carry only so many packets and bytes. A rack is one
// machine, with a relay, engines and their functions.
//
//   ScaleRun run({.racks = 72});
//   run.run_for(ScaleRun::kWarmUp);
//   run.cluster().leader()->power_loss();
//   const Window after = run.run_for(500ms);
#pragma once

#include "sim/scale/functions.h"

namespace metalog::sim {

struct ScaleOptions {
  uint64_t seed = 1;
  size_t racks = 24;
  size_t engines_in_rack = 2;
  bool relays = true;  // Without them, each engine is a machine.
  double storage_for_rack = 2;
  size_t shards_for_rack = 4;
  double steps_per_second_in_rack = 2000;
  size_t most_functions_in_rack = 16'000;
  double several_tags = 0.02;  // The share of the appends that have a shared tag too.
  size_t shared_tags = 1000;
  Duration round_trip = 2ms;  // Between idle machines, on average.
  // About what virtual machines behind tunnels carry.
  LinkOptions link{.bytes_per_second = 190'000'000, .packets_per_second = 25'000};
  // Each machine stalls for 2 to 20 ms so many times a second. Shared virtual machines do about 2.
  double stalls_per_second = 0;
  // The CPU that a storage loop spends on each frame that it reads or writes, and on each request. A relay
  // spends the same on a frame, and a quarter on a request or an answer.
  Duration frame_cost{};
  Duration request_cost{};
  // Each machine is slower than its budgets and costs say, by a factor between 1 and this.
  double unevenness = 1;
  Tuning tuning;
};

// What happened in some stretch of time.
struct Window {
  double per_second(uint64_t count) const { return static_cast<double>(count * (1.0s / length)); }
  const Usage& busiest_of(Role role) const { return busiest[static_cast<size_t>(role)]; }

  Duration length{};
  Steps steps;
  Duration longest_wait{};  // Of any step, those that haven't ended included.
  // Each figure is the largest among the nodes of a role.
  std::array<Usage, kRoles> busiest{};
  double suspects = 0;  // At its end, for each engine.
  uint64_t refetches = 0;
  uint64_t new_terms = 0;
  uint64_t new_epochs = 0;
};

class ScaleRun {
 public:
  // Engines take this long to decide whether they want hints.
  static constexpr Duration kWarmUp = 700ms;

  // The cluster has settled, or its evidence says why not. Its machines' budgets hold from then on.
  explicit ScaleRun(const ScaleOptions& options);

  SimCluster& cluster() { return cluster_; }
  // One replica of each shard, and every third relay.
  std::vector<Node*> a_third();
  // The relays that the tree puts next to the sequencers.
  std::vector<Node*> hubs();
  Window run_for(Duration duration);

 private:
  void equip(const Node& node);
  void stall_now_and_then(const Host& machine);

  const ScaleOptions options_;
  SimCluster cluster_;
  std::optional<Functions> functions_;
};

}  // namespace metalog::sim
