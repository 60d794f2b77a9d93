// metalog check: tests recorded histories against the promises.
#include <CLI/CLI.hpp>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <iostream>

#include "checker/history/checker.h"
#include "cli/commands.h"
#include "cli/validators.h"
#include "common/base/text.h"

namespace metalog::cli {
namespace {

namespace ipc = boost::interprocess;

struct CheckArguments {
  std::vector<std::string> paths;
  history::CheckOptions options;
};

Result<ipc::mapped_region> map_file(const std::string& path) {
  try {
    return ipc::mapped_region(ipc::file_mapping(path.c_str(), ipc::read_only), ipc::read_only);
  } catch (const ipc::interprocess_exception& error) {
    return Failure{text(path, " is empty or can't be read: ", error.what())};
  }
}

Status check_files(const CheckArguments& arguments) {
  std::vector<ipc::mapped_region> regions;
  std::vector<history::Source> sources;
  for (const std::string& path : arguments.paths) {
    Result<ipc::mapped_region> region = map_file(path);
    if (!region) return region.failure();
    sources.push_back({path, {static_cast<const char*>(region->get_address()), region->get_size()}});
    regions.push_back(std::move(*region));
  }
  const Result<history::CheckResult> verdict = history::check(sources, arguments.options);
  if (!verdict) return verdict.failure();
  std::cout << describe(*verdict);
  return verdict->ok() ? Status{} : Failure{"the history breaks a promise"};
}

}  // namespace

void add_check_command(CLI::App& app) {
  const auto arguments = std::make_shared<CheckArguments>();
  CLI::App& command = *app.add_subcommand("check", "Test a recorded history against the promises");
  command.add_option("files", arguments->paths, "All the files of one history")
      ->check(no_url())
      ->required()
      ->check(CLI::ExistingFile);
  command.add_flag("--partial", arguments->options.partial, "The log has appends that these files lack");
  command.add_flag("--no-past", arguments->options.no_past,
                   "But their tags met no hold, trim or erasure before");
  command.add_option("--clock-error", arguments->options.clock_error,
                     "How far each recorder's clock may be off, in the history's unit (usually nanoseconds)");
  command.add_option("--id-window", arguments->options.id_window,
                     "The cluster's retention.ids, in that unit. No request ID may be used again sooner");
  command.add_option("--finalized-at", arguments->options.finalized_at,
                     "When an upgrade from 0.4.0 was finalized, by the history's clock");
  on_run(command, [arguments] { return check_files(*arguments); });
}

}  // namespace metalog::cli
