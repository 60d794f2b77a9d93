#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/commands.h"
#include "cli/words.h"
#include "common/base/release.h"

namespace metalog::cli {

void on_run(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    Status status = action();
    if (status && !std::cout.flush()) status = Failure{"cannot write to standard output"};
    if (status) return;
    std::cerr << "metalog: " << status.failure().message << '\n';
    throw CLI::RuntimeError(1);
  });
}

namespace {

int run(int argc, char** argv) {
  CLI::App app("Metalog: a distributed shared log for stateful functions", "metalog");
  app.set_version_flag("--version", "metalog " + this_release().name);
  app.require_subcommand(1);

  add_local_commands(app);
  add_sandbox_commands(app);
  add_status_command(app);
  add_probe_command(app);
  add_console_command(app);
  add_record_commands(app);
  add_workflow_commands(app);
  add_function_commands(app);
  add_object_commands(app);
  add_queue_commands(app);
  add_bench_command(app);
  add_recording_command(app);
  add_check_command(app);
  add_node_commands(app);
  add_setup_commands(app);
  add_member_commands(app);
  add_quota_commands(app);
  add_upgrade_command(app);
  add_backup_command(app);
  add_restore_command(app);
  add_standby_commands(app);
  try {
    app.parse(guarded_words(app, argc, argv));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return 0;
}

}  // namespace
}  // namespace metalog::cli

int main(int argc, char** argv) {
  try {
    return metalog::cli::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "metalog: " << error.what() << '\n';
    return 1;
  }
}
