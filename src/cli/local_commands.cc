// `metalog up` and `metalog down`: a cluster on this machine.
#include "cli/local_commands.h"

#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/cluster/bring_up.h"
#include "cli/function_flags.h"
#include "cli/validators.h"
#include "server/http/console_pages.h"
#include "server/node/local_endpoints.h"

namespace metalog::cli {
namespace {

struct UpFlags {
  std::string dir = kDefaultClusterDir;
  ShapeFlags shape;
  FunctionFlags functions;
  int timeout_seconds = 60;
};

size_t default_storage_nodes(const Config& config) { return config.sequencer.f + size_t{2}; }

Result<LocalCluster> create(const std::string& dir, const ShapeFlags& given) {
  Config config;
  // What the cores choose depends on f, so that is set first.
  if (const Status applied = given.apply(config); !applied) return applied.failure();
  const ShapeFlags flags = given.for_one_machine(default_storage_nodes(config));
  if (const Status applied = flags.apply(config); !applied) return applied.failure();
  if (config.sequencer.f == 0) std::cerr << "metalog: f is 0, so losing one storage node's disk loses data\n";
  Shape shape{{{Role::kSequencer, {3}},
               {Role::kStorage, {default_storage_nodes(config)}},
               {Role::kEngine, {2}},
               {Role::kRelay, {0}}}};
  for (const auto& [role, nodes] : flags.nodes) {
    if (nodes) shape.groups[role].nodes = *nodes;
  }
  for (const auto& [role, loops] : flags.loops) shape.groups[role].loops = loops.value_or(1);
  return LocalCluster::create(dir, std::move(config), shape);
}

// Flags that an existing cluster would ignore are an error. Repeating those that made it is fine.
Status check_same_shape(const Config& config, const ShapeFlags& flags) {
  const auto differs = [](const std::string& fact, const std::string& advice) {
    return Failure{text("the cluster exists already, with ", fact,
                        ". Leave that flag out, or choose another --dir. ", advice)};
  };
  Config wanted = config;
  if (Status applied = flags.apply(wanted); !applied) return applied;
  for (const Setting& setting : settings()) {
    if (setting.get(wanted) == setting.get(config)) continue;
    const bool fixed = setting.key == "cluster.shards" || setting.key == "cluster.f";
    return differs(text(setting.key, " = ", setting.format(config)),
                   fixed ? "That setting is fixed when a cluster is created"
                         : text("To change the setting, edit ", config.file, ", and run `down` and `up`"));
  }
  for (const TextSetting& setting : text_settings()) {
    if (setting.get(wanted) == setting.get(config)) continue;
    return differs(text(setting.key, " = \"", setting.get(config), '"'),
                   text("To change the setting, edit ", config.file, ", and run `down` and `up`"));
  }
  for (const auto& [role, nodes] : flags.nodes) {
    if (nodes && *nodes != static_cast<int>(config.count(role))) {
      return differs(text(config.count(role), ' ', name_of(role), " nodes"),
                     role == Role::kEngine ? text("To change the engines, edit ", config.file)
                                           : "To add or remove nodes, use `metalog member`");
    }
  }
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kSequencer && flags.loops.at(node.role).value_or(node.loops) != node.loops) {
      return differs(text(int{node.loops}, " loops on ", node.name),
                     node.role == Role::kEngine ? text("To change an engine's loops, edit ", config.file)
                                                : "To change a node's loops, use `metalog member replace`");
    }
  }
  return {};
}

// Another release may have chosen another shape for the same cores, so those are no reason to refuse.
Status check_flags(const Config& config, const ShapeFlags& flags) {
  if (Status same = check_same_shape(config, flags); !same) return same;
  if (!check_same_shape(config, flags.for_one_machine(default_storage_nodes(config))))
    std::cerr
        << "metalog: the cluster exists already and keeps its shape, though --cores would choose another\n";
  return {};
}

void print_summary(const UpFlags& flags, const Config& config, const Started& started) {
  constexpr size_t kShownEngines = 8;
  if (!started.warning.empty()) std::cerr << "metalog: it serves, but " << started.warning << '\n';
  std::cout << "The cluster in " << flags.dir << " serves. Started " << started.nodes << " of its "
            << config.nodes.size() << " nodes.\n";
  size_t shown = 0;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kEngine || ++shown > kShownEngines) continue;
    std::cout << "  " << node.name << "  " << node.address.text() << "  " << config.http_url(node) << '\n';
  }
  if (shown > kShownEngines) std::cout << "  and " << shown - kShownEngines << " more engines\n";
  const auto engine = std::ranges::find_if(
      config.nodes, [](const NodeConfig& node) { return node.role == Role::kEngine && node.http; });
  if (engine != config.nodes.end())
    std::cout << "Its console is at " << config.http_url(*engine) << http::kConsolePath << '\n';
  if (!config.backup.place.url.empty()) std::cout << "It backs up to " << config.backup_place().url << '\n';
  for (const dispatcher::Function& function : config.functions)
    std::cout << "It calls " << function.url << " for the workflows " << function.prefix << "*\n";
}

// Engines read their functions when they start.
Status set_functions(LocalCluster& cluster, const std::vector<dispatcher::Function>& urls) {
  const Result<bool> changed = cluster.set_function_urls(urls);
  if (!changed) return changed.failure();
  std::vector<NodeConfig> engines = cluster.config().nodes;
  std::erase_if(engines, [&](const NodeConfig& node) { return !*changed || node.role != Role::kEngine; });
  const Result<size_t> stopped = cluster.stop(engines);
  return stopped ? Status() : stopped.failure();
}

Status up(const UpFlags& flags) {
  const auto urls = flags.functions.parse();
  if (!urls) return urls.failure();
  const Duration timeout = std::chrono::seconds(flags.timeout_seconds);
  if (Status made = make_folders(flags.dir); !made) return made;
  // Keeps two of these commands from starting the same nodes.
  const Result<Fd> lock = lock_folder(flags.dir, timeout);
  if (!lock) return lock.failure();
  Result<LocalCluster> cluster = open_or_create(flags.dir, flags.shape);
  if (!cluster) return cluster.failure();
  if (Status set = set_functions(*cluster, *urls); !set) return set;
  const Result<Started> started = bring_up(*cluster, timeout);
  if (!started) return started.failure();
  print_summary(flags, cluster->config(), *started);
  return {};
}

Status down(const std::string& dir) {
  const Result<LocalCluster> cluster = LocalCluster::open(dir);
  if (!cluster && cluster.failure().error_number == ENOENT) return cluster.failure();
  const LocalCluster running = cluster ? *cluster : LocalCluster::of_pid_files(dir);
  const Result<size_t> stopped = running.stop(running.config().nodes);
  if (!stopped) return stopped.failure();
  std::cout << "Stopped " << *stopped << " nodes. The data stays in " << dir << ".\n";
  // The file may name other pid files.
  return cluster ? Status() : cluster.failure();
}

}  // namespace

Result<LocalCluster> open_or_create(const std::string& dir, const ShapeFlags& shape) {
  Result<LocalCluster> cluster = LocalCluster::open(dir);
  if (!cluster && cluster.failure().error_number == ENOENT) cluster = create(dir, shape);
  if (!cluster) return cluster;
  if (Status same = check_flags(cluster->config(), shape); !same) return same.failure();
  return cluster;
}

void add_local_commands(CLI::App& app) {
  const auto flags = std::make_shared<UpFlags>();
  CLI::App& up_command =
      *app.add_subcommand("up", "Start a local cluster, or those of its nodes that aren't running");
  CLI::App& down_command = *app.add_subcommand("down", "Stop a local cluster, and keep its data");
  for (CLI::App* command : {&up_command, &down_command}) {
    command->add_option("--dir", flags->dir, "The cluster's folder")
        ->check(no_url())
        ->check(not_empty())
        ->capture_default_str();
  }
  flags->shape.add_to(up_command);
  flags->functions.add_to(up_command);
  up_command.add_option("--timeout", flags->timeout_seconds, "Seconds to wait until it serves")
      ->transform(whole_number(1, 86'400))
      ->capture_default_str();
  on_run(up_command, [flags] { return up(*flags); });
  on_run(down_command, [flags] { return down(flags->dir); });
}

}  // namespace metalog::cli
