// Runs a large cluster in the simulator, and counts what each role sends. Simulated nodes have no CPU limit,
// so this shows the traffic that a shape asks for, whether or not a machine could carry it.
#include <CLI/CLI.hpp>
#include <cstdio>

#include "bench/load/contents.h"
#include "sim/cluster/cluster.h"

namespace metalog::sim {
namespace {

constexpr double kStepsPerSecondPerEngine = 2e6 / 600;
constexpr Duration kArrivalGrain = 100us;
// Engines take this long to decide whether they want hints.
constexpr Duration kWarmUp = 650ms;
constexpr Duration kMeasured = 100ms;
constexpr std::array kServerRoles{Role::kEngine, Role::kRelay, Role::kStorage, Role::kSequencer};
constexpr std::array kRoleNames{"", "sequencer", "storage", "engine", "relay"};

// The benchmark's steps, less the replays, conditions and repeated appends.
class Functions {
 public:
  explicit Functions(SimCluster& cluster) : world_(cluster.world()), engines_(cluster.hosts(Role::kEngine)) {
    for (size_t i = 0; i < engines_.size(); ++i) {
      sockets_.push_back(&world_.add_host("functions", make_address(Role::kClient, i + 1)));
      sockets_.back()->on_receive = [this](Address /*from*/, const Message& message) { receive(message); };
    }
  }

  void run_for(Duration duration) {
    const double arrivals =
        kStepsPerSecondPerEngine * static_cast<double>(engines_.size()) / (1s / kArrivalGrain);
    for (Duration left = duration; left > 0s; left -= kArrivalGrain) {
      for (owed_ += arrivals; owed_ >= 1; --owed_) begin_step();
      world_.run_for(kArrivalGrain);
    }
  }

  uint64_t finished() const { return finished_; }
  uint64_t errors() const { return errors_; }
  Duration time_in_steps() const { return time_in_steps_; }

 private:
  struct Step {
    size_t engine = 0;
    int reads_left = 0;
    Time began;
  };

  // Consecutive steps of a shipment lie far enough apart not to overlap.
  std::string shipment_of(uint64_t step) const { return text("shipment/", step % (engines_.size() * 667)); }
  std::string some_depot() { return text("depot/", depots_.draw(world_.random())); }

  void begin_step() {
    Random& random = world_.random();
    steps_.push_back({random.below(engines_.size()), random.chance(0.5) ? 2 : 3, world_.now()});
    go_on(steps_.size() - 1);
  }

  void go_on(uint64_t number) {
    Step& step = steps_[number];
    Host& socket = *sockets_[step.engine];
    const Address engine = engines_[step.engine]->address();
    if (step.reads_left-- > 0) {
      const std::string tag = world_.random().chance(0.1) ? some_depot() : shipment_of(number);
      return socket.send(engine,
                         wire::Read{.request = number, .limit = 1, .backward = true, .tag = Bytes(tag)});
    }
    const std::string depot = some_depot();
    const Bytes also = depot;
    Buffer record;
    append_record(record, shipment_of(number), text(number), {&also, world_.random().chance(0.02) ? 1U : 0U},
                  data_);
    socket.send(engine, wire::Append{.request = number, .records = record.view()});
  }

  void receive(const Message& message) {
    if (const auto page = message.as<wire::Page>()) return go_on(page->request);
    const auto appended = message.as<wire::Appended>();
    ++(appended ? finished_ : errors_);
    if (appended) time_in_steps_ += world_.now() - steps_[appended->request].began;
  }

  World& world_;
  const std::vector<Host*> engines_;
  std::vector<Host*> sockets_;
  const bench::Zipf depots_{1000};
  const std::string data_ = std::string(256, 'x');
  std::deque<Step> steps_;
  double owed_ = 0;
  uint64_t finished_ = 0;
  uint64_t errors_ = 0;
  Duration time_in_steps_{};
};

std::vector<Traffic> all_traffic(const Network& network) {
  std::vector<Traffic> all;
  for (const Role from : kServerRoles) {
    for (const Role to : kServerRoles) all.push_back(network.traffic(from, to));
  }
  return all;
}

void print_traffic(const std::vector<Traffic>& before, const std::vector<Traffic>& after, double steps) {
  std::printf("%-24s%12s%12s%12s%14s%10s\n", "", "writes/step", "msgs/step", "bytes/step", "1000 writes/s",
              "MB/s");
  for (size_t i = 0; i < after.size(); ++i) {
    const auto writes = static_cast<double>(after[i].packets - before[i].packets);
    const auto messages = static_cast<double>(after[i].messages - before[i].messages);
    const auto bytes = static_cast<double>(after[i].bytes - before[i].bytes);
    if (writes < steps / 10'000) continue;
    const std::string pair =
        text(kRoleNames[static_cast<size_t>(kServerRoles[i / kServerRoles.size()])], " to ",
             kRoleNames[static_cast<size_t>(kServerRoles[i % kServerRoles.size()])]);
    const double in_a_second = 1s / kMeasured;
    std::printf("%-24s%12.3f%12.2f%12.0f%14.0f%10.1f\n", pair.c_str(), writes / steps, messages / steps,
                bytes / steps, writes * in_a_second / 1e3, bytes * in_a_second / 1e6);
  }
}

int count_traffic(const ClusterOptions& options, Duration tick, Duration round_trip) {
  SimCluster cluster(options);
  if (!cluster.settle()) return 1;
  cluster.network().options.min_delay = cluster.network().options.max_delay = round_trip / 2;
  for (Node& node : cluster.nodes()) {
    node.host().options = {.min_turn_delay = tick * 9 / 10, .max_turn_delay = tick};
  }
  Functions functions(cluster);
  functions.run_for(kWarmUp);
  const std::vector<Traffic> before = all_traffic(cluster.network());
  const uint64_t finished_before = functions.finished();
  const Duration time_before = functions.time_in_steps();
  functions.run_for(kMeasured);
  const auto steps = static_cast<double>(functions.finished() - finished_before);
  std::printf("%.0f steps/s, mean step %.1f ms, %lu errors\n", steps * (1s / kMeasured),
              static_cast<double>((functions.time_in_steps() - time_before) / 1.0ms) / steps,
              functions.errors());
  print_traffic(before, all_traffic(cluster.network()), steps);
  return functions.errors() == 0 && steps > 0 ? 0 : 1;
}

}  // namespace
}  // namespace metalog::sim

int main(int argc, char** argv) {
  using namespace metalog;
  sim::ClusterOptions options{.sequencers = 5,
                              .storage_nodes = 48,
                              .shards = 200,
                              .engines = 600,
                              .relays = 30,
                              .snapshot_every_entries = 50'000,
                              .metalog_file_bytes = 8 * kMiB,
                              .log = {.segment_bytes = 4 * kMiB, .recent_bytes = 64 * kMiB},
                              .index = {}};
  unsigned tick_us = 1000;
  unsigned round_trip_us = 2000;
  CLI::App app("Counts the traffic of a simulated cluster, at 3,333 steps/s for each engine");
  app.option_defaults()->always_capture_default();
  app.add_option("--engines", options.engines)->check(CLI::PositiveNumber);
  app.add_option("--shards", options.shards)->check(CLI::PositiveNumber);
  app.add_option("--storage", options.storage_nodes)->check(CLI::Range(3, 10'000));
  app.add_option("--relays", options.relays);
  app.add_option("--doors-from-relays", options.tuning.gateways_from_relays);
  app.add_option("--hinted-records-per-read", options.tuning.hinted_records_per_read);
  app.add_option("--tick-us", tick_us, "The time between a node's turns");
  app.add_option("--round-trip-us", round_trip_us);
  CLI11_PARSE(app, argc, argv);
  return sim::count_traffic(options, tick_us * 1us, round_trip_us * 1us);
}
