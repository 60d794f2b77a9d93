#include "sim/stories/load.h"

namespace metalog::sim {

ClusterOptions large_cluster(size_t engines, size_t relays) {
  return {.storage_nodes = 6,
          .shards = 6,
          .engines = engines,
          .relays = relays,
          .snapshot_every_entries = 50'000,
          .metalog_file_bytes = 8 * kMiB,
          .log = {.segment_bytes = 4 * kMiB, .recent_bytes = 32 * kMiB},
          .index = {.table_postings = 1 << 16, .cache_bytes = 4 * kMiB},
          .engine_memory_bytes = 16 * kMiB};
}

void spread_out(SimCluster& cluster) {
  cluster.network().options.min_delay = 500us;
  cluster.network().options.max_delay = 2ms;
  for (const Role role : {Role::kEngine, Role::kRelay}) {
    for (Host* host : cluster.hosts(role)) host->options.max_turn_delay = 2ms;
  }
}

void Load::insist(Client& client, const Request& request, const std::function<void()>& then) {
  client.start(request, 5s, [=, this, &client, alive = std::weak_ptr(alive_)](const Answer& answer) {
    if (alive.expired()) return;
    if (answer.ok()) return then();
    cluster_.world().scheduler().after(20ms, [=, this, &client] {
      if (!alive.expired()) insist(client, request, then);
    });
  });
}

void Load::start(size_t steps) {
  for (size_t i = 0; i < steps; ++i) {
    Client& client = clients.empty() ? cluster_.engine(started_ % cluster_.options().engines)
                                     : *clients[started_ % clients.size()];
    const Append append = shape(started_++);
    const auto end = [this, began = cluster_.world().now()] {
      finished_.emplace_back(began, cluster_.world().now() - began);
      longest_ = std::max(longest_, cluster_.world().now() - began);
    };
    insist(client, Read{.tag = append.tag, .limit = 1, .backward = true},
           [=, this, &client] { insist(client, append, end); });
  }
}

void Load::run_for(Duration duration, double steps_per_ms) {
  for (Duration left = duration; left > 0s; left -= 1ms) {
    owed_steps_ += steps_per_ms;
    const auto steps = static_cast<size_t>(owed_steps_);
    owed_steps_ -= static_cast<double>(steps);
    start(steps);
    cluster_.run_for(1ms);
  }
}

double Load::measure_peak(Duration duration, size_t functions) {
  const size_t before = finished_.size();
  const Time began = cluster_.world().now();
  for (Duration left = duration; left > 0s; left -= 1ms) {
    start(functions - std::min(functions, unfinished()));
    cluster_.run_for(1ms);
  }
  finish();
  return static_cast<double>(finished_.size() - before) / ((cluster_.world().now() - began) / 1.0ms);
}

Duration Load::finish() {
  cluster_.run_until("the end of all steps", [&] { return unfinished() == 0; });
  return std::exchange(longest_, {});
}

Duration Load::p99(Time from, Time to) const {
  std::vector<Duration> times;
  for (const auto& [began, took] : finished_) {
    if (began >= from && began < to) times.push_back(took);
  }
  CHECK(!times.empty());
  std::ranges::sort(times);
  return times[times.size() * 99 / 100];
}

double Load::total(Bytes metric) const {
  double sum = 0;
  for (const Host* engine : cluster_.hosts(Role::kEngine)) sum += engine->metric(metric);
  return sum;
}

}  // namespace metalog::sim
