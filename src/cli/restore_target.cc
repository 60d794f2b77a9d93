#include "cli/restore_target.h"

#include <filesystem>

#include "cli/restore_source.h"
#include "cli/validators.h"
#include "server/node/config_file.h"
#include "server/node/machine.h"

namespace metalog::cli {

CLI::Option* TargetFlags::add_to(CLI::App& command, bool makes_cluster) {
  add_place_options(command, place);
  CLI::App& local = *command.add_option_group("A local cluster");
  local.add_option("--dir", dir, "The cluster's folder")
      ->check(no_url())
      ->check(not_empty())
      ->capture_default_str();
  if (makes_cluster) shape.add_to(local);
  auto* file = command.add_option("--config", config, "Takes this machine's nodes of that configuration")
                   ->check(no_url())
                   ->check(not_empty());
  for (CLI::Option* option :
       local.get_options([](const CLI::Option* own) { return own->get_name() != "--help"; }))
    option->excludes(file);
  command.add_option("--name", names, "Takes just these nodes")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(file);
  return file;
}

BackupConfig settings_for(const std::string& config_file, const BucketPlace& place) {
  const auto plain = [](const BucketPlace& own) {
    std::error_code ignored;
    const std::string url =
        own.is_s3() ? own.url : std::filesystem::weakly_canonical(own.url, ignored).string();
    return url.substr(0, url.find_last_not_of('/') + 1);
  };
  const Result<Config> own = load_config(config_file);
  const bool is_own = own && !own->backup.place.url.empty() && plain(own->backup_place()) == plain(place);
  BackupConfig settings = is_own ? own->backup : BackupConfig();
  settings.place.url = place.url;
  if (!place.endpoint.empty()) settings.place.endpoint = place.endpoint;
  if (!place.region.empty()) settings.place.region = place.region;
  return settings;
}

Result<LocalCluster> TargetFlags::open_or_create_for(const State& cut) const {
  if (shape.shards.value_or(cut.shard_count()) != cut.shard_count() ||
      shape.f.value_or(cut.f()) != static_cast<int>(cut.f())) {
    return Failure{text("a restore keeps the backup's ", cut.shard_count(), " shards and f = ", cut.f())};
  }
  const bool is_fresh = !std::filesystem::exists(config_file());
  ShapeFlags fitted = shape;
  fitted.shards = is_fresh ? std::optional<int>(cut.shard_count()) : std::nullopt;
  fitted.f = is_fresh ? std::optional<int>(cut.f()) : std::nullopt;
  return open_or_create(dir, fitted);
}

Result<std::vector<NodeConfig>> TargetFlags::chosen_nodes(const Config& all) const {
  std::vector<NodeConfig> nodes = all.nodes;
  std::erase_if(nodes, [](const NodeConfig& node) { return !node.keeps_data(); });
  if (config.empty()) return nodes;
  for (const std::string& name : names) {
    if (all.find(name) == nullptr) return Failure{config + " has no node named '" + name + "'"};
  }
  std::set<std::string> hosts;
  for (const NodeConfig& node : all.nodes) hosts.insert(node.address.host);
  const OwnHosts own = names.empty() ? find_own_hosts(hosts) : OwnHosts();
  std::erase_if(nodes, [&](const NodeConfig& node) {
    return !own.contains(node.address.host) && std::ranges::count(names, node.name) == 0;
  });
  if (nodes.empty()) return Failure{"no sequencer or storage node is on this machine, or named by --name"};
  return nodes;
}

Config with_identity_of(Config config, ClusterId cluster, const State& cut) {
  config.cluster = cluster;
  config.sequencer.shards = cut.shard_count();
  config.sequencer.f = static_cast<uint8_t>(cut.f());
  return config;
}

}  // namespace metalog::cli
