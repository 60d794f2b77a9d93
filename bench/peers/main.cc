// Loads Redis, NATS or etcd on loopback, and prints some of the JSON fields of `metalog bench`.
#include <CLI/CLI.hpp>
#include <future>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/load/server_cpu.h"
#include "load.h"

namespace metalog::peers {
namespace {

constexpr size_t kTags = 1'000'000;

struct Arguments {
  std::string system;
  uint16_t port = 0;
  std::vector<int> pids;
  size_t functions = 64;
  size_t threads = 4;
  double seconds = 3;
  double warmup_seconds = 0.5;
};

const std::map<std::string, std::unique_ptr<Driver> (*)(uint16_t)> kDrivers{
    {"redis", make_redis_driver}, {"nats", make_nats_driver}, {"etcd", make_etcd_driver}};

Duration duration_of(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e9)); }

double cpu_seconds_at(Time at, const std::vector<int>& pids) {
  std::vector<bench::ServerNode> nodes;
  nodes.reserve(pids.size());
  for (const int pid : pids) nodes.push_back({.pid = pid});
  std::this_thread::sleep_for(at - now());
  double seconds = 0;
  for (const auto& reading : bench::sample_cpu(nodes, "")) seconds += reading.value().seconds;
  return seconds;
}

nlohmann::json json_of(const bench::Histogram& histogram) {
  return {{"p50", histogram.quantile_ms(0.5)}, {"p99", histogram.quantile_ms(0.99)}};
}

nlohmann::json measure(const Arguments& arguments) {
  const auto connect = [&] { return kDrivers.at(arguments.system)(arguments.port); };
  if (!deduplicates(*connect())) throw std::runtime_error("an append that was sent again was applied again");
  const bench::Zipf tags(kTags);
  const Time start = now() + duration_of(arguments.warmup_seconds);
  const Time end = start + duration_of(arguments.seconds);
  std::vector<std::future<Tally>> parts(std::min(arguments.threads, arguments.functions));
  for (size_t i = 0; i < parts.size(); ++i) {
    const size_t share = (arguments.functions + i) / parts.size();
    parts[i] =
        std::async(std::launch::async, [&, share] { return run_steps(*connect(), tags, share, start, end); });
  }
  const double cpu_before = cpu_seconds_at(start, arguments.pids);
  const double cpu_seconds = cpu_seconds_at(end, arguments.pids) - cpu_before;
  Tally tally;
  for (auto& part : parts) tally.merge(part.get());
  const auto steps = static_cast<double>(tally.steps);
  return {{"steps_per_s", steps / arguments.seconds},
          {"append_ms", json_of(tally.append)},
          {"read_ms", json_of(tally.read)},
          {"server_cpu_us_per_step", cpu_seconds * 1e6 / steps},
          {"errors", tally.errors},
          {"first_error", tally.first_error}};
}

}  // namespace
}  // namespace metalog::peers

int main(int argc, char** argv) {
  using namespace metalog::peers;
  Arguments arguments;
  CLI::App app("Runs the step of `metalog bench --simple` on another system");
  app.add_option("SYSTEM", arguments.system)->required()->check(CLI::IsMember(kDrivers));
  app.add_option("--port", arguments.port, "The leader's")->required();
  app.add_option("--pids", arguments.pids, "The servers, for their CPU time")->delimiter(',');
  app.add_option("--functions", arguments.functions, "Steps in flight")->check(CLI::PositiveNumber);
  app.add_option("--threads", arguments.threads)->check(CLI::PositiveNumber);
  app.add_option("--seconds", arguments.seconds)->check(CLI::PositiveNumber);
  app.add_option("--warmup", arguments.warmup_seconds)->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argc, argv);
  try {
    std::cout << measure(arguments).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
  } catch (const std::exception& error) {
    std::cerr << "peer-load: " << error.what() << '\n';
    return 1;
  }
}
