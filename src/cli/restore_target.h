// The flags with which `restore`, `standby` and `promote` name a backup and the nodes that get its data.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/local_commands.h"
#include "server/buckets/bucket_place.h"
#include "server/node/local_endpoints.h"
#include "server/ordering/state.h"

namespace metalog::cli {

// A cluster's file says how to reach its own backup, and how long that keeps its points.
BackupConfig settings_for(const std::string& config_file, const BucketPlace& place);

struct TargetFlags {
  // Returns the option --config. Without `makes_cluster`, there are no flags for a shape.
  CLI::Option* add_to(CLI::App& command, bool makes_cluster = true);

  std::string config_file() const { return config.empty() ? LocalCluster::config_file(dir) : config; }
  BucketPlace reachable_place() const { return settings_for(config_file(), place).place; }
  // A new one gets the backup's shards and f, but not yet its ID.
  Result<LocalCluster> open_or_create_for(const State& cut) const;
  // Those that keep data: all of a local cluster, and otherwise this machine's or the named ones.
  Result<std::vector<NodeConfig>> chosen_nodes(const Config& all) const;

  BucketPlace place;
  std::string dir = kDefaultClusterDir;
  ShapeFlags shape;
  std::string config;
  std::vector<std::string> names;
};

Config with_identity_of(Config config, ClusterId cluster, const State& cut);

}  // namespace metalog::cli
