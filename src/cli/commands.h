// The groups of commands. Each lives in a file of its own, and main registers them all.
#pragma once

#include <functional>

#include "common/base/result.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace metalog::cli {

// Runs `action` if `command` is chosen. A failure goes to standard error, and the exit status is 1.
void on_run(CLI::App& command, std::function<Status()> action);

void add_local_commands(CLI::App& app);
void add_sandbox_commands(CLI::App& app);
void add_node_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_probe_command(CLI::App& app);
void add_console_command(CLI::App& app);
void add_member_commands(CLI::App& app);
void add_excuse_command(CLI::App& member);
void add_setup_commands(CLI::App& app);
void add_recording_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_record_commands(CLI::App& app);
void add_object_commands(CLI::App& app);
void add_queue_commands(CLI::App& app);
void add_workflow_commands(CLI::App& app);
void add_function_commands(CLI::App& app);
void add_quota_commands(CLI::App& app);
void add_upgrade_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_standby_commands(CLI::App& app);
void add_bench_command(CLI::App& app);

}  // namespace metalog::cli
