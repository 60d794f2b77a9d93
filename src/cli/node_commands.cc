// `metalog node` and `metalog host`: running nodes in the foreground.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <climits>
#include <filesystem>

#include "cli/cluster/survey.h"
#include "cli/commands.h"
#include "cli/validators.h"
#include "server/node/config_file.h"
#include "server/node/host.h"
#include "server/node/node.h"
#include "server/runtime/logging.h"
#include "server/runtime/socket.h"

namespace metalog::cli {
namespace {

struct NodeFlags {
  std::string config;
  std::string name;
  std::vector<std::string> seeds;
  std::string listen = "127.0.0.1:7400";
  std::string http;
  std::string socket;
  int loops = 1;
  std::string secret_file;
  std::vector<std::string> settings;
  bool insecure = false;
  bool verbose = false;
};

Result<NodeOptions> configured_node(const NodeFlags& flags) {
  Result<Config> config = load_config(flags.config);
  if (!config) return config.failure();
  const NodeConfig* node = config->find(flags.name);
  if (node == nullptr) return Failure{flags.config + " has no node named '" + flags.name + "'"};
  return NodeOptions{.config = *config, .node = *node};
}

Result<NodeOptions> joining_engine(const NodeFlags& flags) {
  if (flags.seeds.empty())
    return Failure{"give --config FILE --name NAME, or --seed HOST:PORT for an engine"};
  NodeOptions options{.node = {.name = flags.name.empty() ? "engine" : flags.name,
                               .role = Role::kEngine,
                               .loops = static_cast<uint8_t>(flags.loops),
                               .socket = flags.socket},
                      .seeds = flags.seeds};
  if (const Status checked = check_node_name(options.node.name); !checked) return checked.failure();
  // Such engines often have the same name and address, and `status` tells them apart by this.
  std::array<char, HOST_NAME_MAX + 1> host{};
  if (gethostname(host.data(), HOST_NAME_MAX) == 0) options.node.domain = host.data();
  options.node.address = *Endpoint::parse(flags.listen);
  if (!flags.http.empty()) options.node.http = *Endpoint::parse(flags.http);
  return options;
}

// The failure goes through the log, so that a stalled reader can't keep the process from ending.
Status end_with(const Status& status) {
  if (status) return status;
  if (status.failure().error_number == kHalted) {
    log_line(Severity::kError, "metalog", status.failure().message);
    throw CLI::RuntimeError(kHaltedExitStatus);
  }
  log_verbatim("metalog: " + status.failure().message + '\n');
  throw CLI::RuntimeError(1);
}

Status run_node_command(const NodeFlags& flags) {
  Result<NodeOptions> options = flags.config.empty() ? joining_engine(flags) : configured_node(flags);
  if (!options) return options.failure();
  for (const std::string& setting : flags.settings) {
    if (Status assigned = assign_setting(options->config, setting); !assigned) return assigned;
  }
  if (Status checked = check_config(options->config); !checked && !flags.config.empty()) return checked;
  if (!flags.secret_file.empty()) options->config.secret_file = std::filesystem::absolute(flags.secret_file);
  options->insecure = flags.insecure;
  options->render_status = render_status;
  if (flags.verbose) set_log_level(Severity::kDebug);
  return end_with(run_node(std::move(*options)));
}

void add_shared_flags(CLI::App& command, NodeFlags& flags) {
  command
      .add_option("--secret-file", flags.secret_file, "The cluster's secret, in place of cluster.secret_file")
      ->check(no_url());
  command.add_option("--set", flags.settings, "Overrides a setting, such as engine.memory=1GiB")
      ->type_name("KEY=VALUE");
  command.add_flag("--insecure", flags.insecure, "No TLS and no tokens, even beyond loopback");
  command.add_flag("--verbose", flags.verbose, "Logs debugging lines too");
}

// What `host` passes on to each of its nodes.
std::vector<std::string> shared_flags(const NodeFlags& flags) {
  std::vector<std::string> arguments;
  if (!flags.secret_file.empty()) arguments.push_back("--secret-file=" + flags.secret_file);
  for (const std::string& setting : flags.settings) arguments.push_back("--set=" + setting);
  if (flags.insecure) arguments.emplace_back("--insecure");
  if (flags.verbose) arguments.emplace_back("--verbose");
  return arguments;
}

void add_node_command(CLI::App& app) {
  const auto flags = std::make_shared<NodeFlags>();
  const CLI::Validator endpoint(
      [](const std::string& text) {
        const Result<Endpoint> parsed = Endpoint::parse(text);
        return parsed ? "" : parsed.failure().message;
      },
      "HOST:PORT");
  CLI::App& command = *app.add_subcommand("node", "Run one node in the foreground");
  auto* name = command.add_option("--name", flags->name, "The node's name");
  auto* config = command.add_option("--config", flags->config, "The cluster's configuration")
                     ->check(no_url())
                     ->needs(name);
  add_shared_flags(command, *flags);
  const auto joining = [&](const char* flag, auto& value, const char* help) {
    return command.add_option(flag, value, help)
        ->excludes(config)
        ->group("An engine that is in no configuration");
  };
  joining("--seed", flags->seeds, "Any node of the cluster")->check(endpoint)->delimiter(',');
  joining("--listen", flags->listen, "Where clients connect")->check(endpoint)->capture_default_str();
  joining("--http", flags->http, "Where it serves HTTP")->check(endpoint);
  joining("--socket", flags->socket, "A Unix socket for clients")->check(no_url());
  joining("--loops", flags->loops, "Threads")->transform(whole_number(1, kMaxLoops));
  on_run(command, [flags] { return run_node_command(*flags); });
}

void add_host_command(CLI::App& app) {
  const auto flags = std::make_shared<NodeFlags>();
  const auto options = std::make_shared<HostOptions>();
  CLI::App& command = *app.add_subcommand("host", "Run all of this machine's nodes in the foreground");
  command.add_option("--config", flags->config, "The cluster's configuration")->check(no_url())->required();
  command.add_option("host", options->host,
                     "As the configuration spells it. Default: this machine's addresses");
  command.add_flag("--no-restart", options->leave_dead,
                   "Leaves a node dead if it fails, crashes or is killed");
  add_shared_flags(command, *flags);
  on_run(command, [flags, options]() -> Status {
    const Result<Config> config = load_config(flags->config);
    if (!config) return config.failure();
    options->node_arguments = shared_flags(*flags);
    return end_with(run_host(*config, *options));
  });
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_node_command(app);
  add_host_command(app);
}

}  // namespace metalog::cli
