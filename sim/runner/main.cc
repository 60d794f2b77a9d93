// metalog-sim: runs random simulations. See docs/testing/simulation.md.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "sim/runner/sweep.h"

namespace metalog::sim {
namespace {

int replay(const RunOptions& options) {
  const RunResult result = run_seed(options);
  std::cout << "seed " << options.seed << (result.failure.empty() ? " passed" : " FAILED") << ", digest "
            << result.digest << "\n"
            << result.failure;
  return result.failure.empty() ? 0 : 1;
}

int run(int argc, char** argv) {
  const std::map<std::string, Mode> modes{{"within-f", Mode::kWithinF},
                                          {"beyond-f", Mode::kBeyondF},
                                          {"garbled", Mode::kGarbled},
                                          {"calm", Mode::kCalm}};
  SweepOptions options;
  RunOptions one;
  std::string mode = "within-f";
  int trace = 0;

  CLI::App app("Runs a simulated cluster under random faults, and checks its promises.");
  app.option_defaults()->always_capture_default();
  CLI::Option* seed = app.add_option("--seed", one.seed, "Replay this one seed");
  app.add_option("--trace", trace, "1 shows faults, calls and logs, and 2 every message too")->needs(seed);
  app.add_option("--history", one.history_path, "Add the clients' history to this file")->needs(seed);
  app.add_option("--first", options.first, "The first seed")->excludes(seed);
  app.add_option("--count", options.count, "How many seeds")->excludes(seed);
  app.add_option("--jobs", options.jobs, "How many cores")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failures, "Stop after so many")->check(CLI::PositiveNumber);
  app.add_flag("--twice", options.twice, "Check that each seed runs the same way twice");
  app.add_option("--mode", mode, "Which faults")->check(CLI::IsMember(modes));
  CLI11_PARSE(app, argc, argv);

  // Without this, freed memory goes back to the system after each run, and faulting it in again dominates.
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  one.mode = options.mode = modes.at(mode);
  if (trace > 0) setenv("METALOG_SIM_TRACE", std::to_string(trace).c_str(), 1);
  if (*seed) return replay(one);
  if (sweep(options) == 0) return 0;
  std::cout << "Replay one with: " << argv[0] << " --mode " << mode << " --trace 1 --seed SEED\n";
  return 1;
}

}  // namespace
}  // namespace metalog::sim

int main(int argc, char** argv) { return metalog::sim::run(argc, argv); }
