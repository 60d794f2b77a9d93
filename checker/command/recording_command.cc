// metalog record: runs a workload that looks for wrong answers, and writes its history for metalog check.
#include <CLI/CLI.hpp>
#include <csignal>
#include <random>

#include "checker/recording/recording.h"
#include "cli/target.h"
#include "cli/validators.h"

namespace metalog::cli {
namespace {

volatile std::sig_atomic_t stop_requested = 0;

struct RecordArguments {
  Target target;
  recording::Settings settings;
  double seconds = 10;
};

// A second signal ends the program at once.
void request_stop(int signal) {
  stop_requested = 1;
  (void)std::signal(signal, SIG_DFL);
}

Status record(const RecordArguments& arguments) {
  const Result<client::Options> options = arguments.target.options();
  if (!options) return options.failure();
  recording::Settings settings = arguments.settings;
  settings.client = *options;
  settings.length = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(arguments.seconds));
  settings.should_stop = [] { return stop_requested != 0; };
  for (const int signal : {SIGINT, SIGTERM}) (void)std::signal(signal, request_stop);
  return recording::record(settings);
}

}  // namespace

void add_recording_command(CLI::App& app) {
  const auto arguments = std::make_shared<RecordArguments>();
  recording::Settings& settings = arguments->settings;
  settings.seed = std::random_device()();
  CLI::App& command = *app.add_subcommand("record", "Run a test workload, and write its history for `check`");
  arguments->target.add_options(command);
  command.add_option("file", settings.path, "The history to write")->check(no_url())->required();
  command.add_option("--seconds", arguments->seconds, "How long, unless a signal ends it sooner")
      ->check(CLI::Range(0.0, 1e8))
      ->capture_default_str();
  command.add_option("--rate", settings.rate, "Calls a second")
      ->check(CLI::Range(1.0, 1e6))
      ->capture_default_str();
  command.add_option("--seed", settings.seed, "Draws the calls (default: at random)");
  command.add_option("--keep", settings.keep_records,
                     "Trim and forget all but this many records of the WHOLE log (default: never trim)");
  command.add_flag("--erase", settings.erases, "Erase one of its tags now and then");
  command.add_flag("--probe", settings.probe, "Only plain appends and reads of 256 tags, to measure stalls");
  on_run(command, [arguments] { return record(*arguments); });
}

}  // namespace metalog::cli
