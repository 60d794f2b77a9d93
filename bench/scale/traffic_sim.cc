// Runs a large cluster in the simulator, through a fault and its end, and prints the rate, the latencies and
// what each role's busiest node carries. Machines have budgets of packets and bytes, and may pay for CPU.
#include <CLI/CLI.hpp>
#include <cstdio>

#include "sim/cluster/describe.h"
#include "sim/scale/scale_run.h"

namespace metalog::sim {
namespace {

constexpr std::array kServerRoles{Role::kSequencer, Role::kRelay, Role::kStorage};
constexpr std::array kRoleNames{"", "sequencer", "storage", "engine", "relay"};

struct Plan {
  std::string fault = "none";
  std::string victims = "leader";
  unsigned slowness = 4;
  unsigned window_ms = 250;
  unsigned calm_windows = 1;
  unsigned fault_windows = 4;
  bool messages = false;
};

// Counts the messages between nodes, by the roles of both ends and by type.
class MessageCounts {
 public:
  explicit MessageCounts(World& world) : world_(world) {
    world.network().add_filter([this](const Host& from, const Host& to, const Message& message) {
      count(from.address(), to.address(), message);
      return Treatment::kDeliver;
    });
  }

  void print_and_clear(const Window& window) {
    for (const auto& [kind, count] : std::exchange(counts_, {})) {
      const auto& [from, to, type] = kind;
      std::printf("    %9s to %-9s %-18s %9.0f /s %8.2f MB/s %6zu pairs\n",
                  kRoleNames[static_cast<size_t>(from)], kRoleNames[static_cast<size_t>(to)],
                  count.name.c_str(), window.per_second(count.messages), window.per_second(count.bytes) / 1e6,
                  count.pairs.size());
    }
  }

 private:
  struct Count {
    std::string name;
    uint64_t messages = 0;
    uint64_t bytes = 0;
    boost::unordered_flat_set<std::pair<Address, Address>> pairs;
  };

  void count(Address from, Address to, const Message& message) {
    if (role_of(from) == Role::kClient || role_of(to) == Role::kClient) return;
    Count& count = counts_[{role_of(from), role_of(to), message.type}];
    count.pairs.emplace(from, to);
    count.bytes += kMessageHeaderBytes + message.body.size();
    if (count.messages++ > 0) return;
    const std::string described = describe_message(world_, message);
    count.name = described.substr(0, described.find_first_of("({[,"));
  }

  World& world_;
  std::map<std::tuple<Role, Role, uint8_t>, Count> counts_;
};

void print_heading() {
  std::printf("%72s", "times in ms; the busiest node's frames/s both ways, peers, MB/s:");
  for (const Role role : kServerRoles) std::printf("%20s", kRoleNames[static_cast<size_t>(role)]);
  std::printf("\n%-8s%8s%7s%14s%9s%12s%8s%7s%60s  terms epochs suspects refetches/s\n", "", "steps/s", "step",
              "append 50;99", "spanning", "read 50;99", "longest", "errors", "");
}

void print(const char* phase, const Window& window) {
  const Steps& steps = window.steps;
  std::printf("%-8s%8.0f%7.1f%8.1f%6.0f%9.1f%7.1f%5.0f%8.0f%7lu", phase, window.per_second(steps.finished),
              steps.whole.mean_ms(), steps.appends.quantile_ms(0.5), steps.appends.quantile_ms(0.99),
              steps.spanning_appends.quantile_ms(0.5), steps.reads.quantile_ms(0.5),
              steps.reads.quantile_ms(0.99), static_cast<double>(window.longest_wait / 1.0ms), steps.errors);
  for (const Role role : kServerRoles) {
    const bool is_absent = role == Role::kRelay && window.busiest_of(role).peers == 0;
    const Usage& usage = window.busiest_of(is_absent ? Role::kEngine : role);
    std::printf("%9.0f%5lu%6.1f", window.per_second(usage.packets), usage.peers,
                window.per_second(usage.bytes) / 1e6);
  }
  std::printf("%7lu%7lu%9.1f%12.0f\n", window.new_terms, window.new_epochs, window.suspects,
              window.per_second(window.refetches));
  std::ignore = std::fflush(stdout);
}

std::vector<Node*> victims_of(ScaleRun& run, const std::string& name) {
  SimCluster& cluster = run.cluster();
  if (name == "third") return run.a_third();
  if (name == "sequencers") return cluster.nodes(Role::kSequencer);
  if (name == "relay") return {&cluster.relay(0)};
  if (name == "hub") return {run.hubs().front()};
  if (name == "hubs") return run.hubs();
  if (name == "storage") return {&cluster.primary(0)};
  return {cluster.leader() != nullptr ? cluster.leader() : &cluster.sequencer(0)};
}

void strike(const Node& node, const Plan& plan) {
  if (plan.fault == "lost") return node.power_loss();
  if (plan.fault == "paused") return node.pause();
  node.host().options.link.bytes_per_second /= plan.slowness;
  node.host().options.link.packets_per_second /= plan.slowness;
}

int simulate(const ScaleOptions& options, const Plan& plan) {
  ScaleRun run(options);
  std::optional<MessageCounts> counts;
  const auto measure = [&](const char* phase, unsigned windows) {
    for (unsigned i = 0; i < windows; ++i) {
      const Window window = run.run_for(plan.window_ms * 1ms);
      print(phase, window);
      if (counts) counts->print_and_clear(window);
    }
  };
  print_heading();
  print("warm-up", run.run_for(ScaleRun::kWarmUp));
  if (plan.messages) counts.emplace(run.cluster().world());
  measure("calm", plan.calm_windows);
  if (plan.fault != "none") {
    const std::vector<Node*> victims = victims_of(run, plan.victims);
    std::map<const Node*, LinkOptions> links;
    for (const Node* node : victims) {
      links[node] = node->host().options.link;
      strike(*node, plan);
    }
    measure(plan.fault.c_str(), plan.fault_windows);
    for (const Node* node : victims) {
      node->host().options.link = links.at(node);
      node->boot();
      node->resume();
    }
    measure("back", plan.fault_windows);
  }
  const std::vector<std::string>& problems = run.cluster().evidence().problems();
  for (const std::string& problem : problems) std::printf("%s\n", problem.c_str());
  return problems.empty() ? 0 : 1;
}

}  // namespace
}  // namespace metalog::sim

int main(int argc, char** argv) {
  using namespace metalog;
  sim::ScaleOptions options;
  sim::Plan plan;
  unsigned round_trip_us = options.round_trip / 1us;
  unsigned frame_ns = 0;
  unsigned request_ns = 0;
  CLI::App app("Runs a large simulated cluster under load. A rack is a machine with a relay and engines");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--racks", options.racks)->check(CLI::Range(3, 1000));
  app.add_option("--engines", options.engines_in_rack, "In each rack")->check(CLI::PositiveNumber);
  app.add_flag("!--no-relays", options.relays, "The relay's columns then show the engine");
  app.add_option("--storage", options.storage_for_rack, "For each rack")->check(CLI::PositiveNumber);
  app.add_option("--shards", options.shards_for_rack, "For each rack")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.steps_per_second_in_rack, "Steps a second in each rack");
  app.add_option("--functions", options.most_functions_in_rack, "The most steps under way, for each rack");
  app.add_option("--several-tags", options.several_tags, "The share of appends with a shared tag")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--shared-tags", options.shared_tags)->check(CLI::PositiveNumber);
  app.add_option("--round-trip-us", round_trip_us);
  app.add_option("--packets", options.link.packets_per_second, "A second, each way, of a machine; 0 is any");
  app.add_option("--bytes", options.link.bytes_per_second, "The same");
  app.add_option("--stalls", options.stalls_per_second, "Of 2 to 20 ms, a second, on each machine");
  app.add_option("--frame-ns", frame_ns, "A relay's or a storage loop's CPU for each frame, either way");
  app.add_option("--request-ns", request_ns, "A storage loop's for each request. A relay takes a quarter");
  app.add_option("--uneven", options.unevenness, "Relays and storage nodes are up to so many times slower")
      ->check(CLI::Range(1.0, 100.0));
  app.add_option("--fault", plan.fault)->check(CLI::IsMember({"none", "slow", "paused", "lost"}));
  app.add_option("--of", plan.victims)
      ->check(CLI::IsMember({"leader", "sequencers", "relay", "hub", "hubs", "storage", "third"}));
  app.add_option("--slowness", plan.slowness, "Divides a slow machine's budgets")->check(CLI::PositiveNumber);
  app.add_option("--window-ms", plan.window_ms, "The time that one row covers")->check(CLI::PositiveNumber);
  app.add_option("--calm-windows", plan.calm_windows);
  app.add_option("--fault-windows", plan.fault_windows, "During the fault, and again after it");
  app.add_flag("--messages", plan.messages, "Also counts each kind of message");
  app.add_option("--fan-out", options.tuning.fan_out, "More relays than this have hubs")
      ->check(CLI::PositiveNumber);
  app.add_option("--frames-of-reports", options.tuning.frames_of_reports)->check(CLI::PositiveNumber);
  app.add_option("--gateways-from-relays", options.tuning.gateways_from_relays);
  CLI11_PARSE(app, argc, argv);
  options.round_trip = round_trip_us * 1us;
  options.frame_cost = frame_ns * 1ns;
  options.request_cost = request_ns * 1ns;
  return sim::simulate(options, plan);
}
