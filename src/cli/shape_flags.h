// The flags that shape a new cluster, which `up` and `config` share.
#pragma once

#include <map>
#include <optional>

#include "cli/commands.h"
#include "server/node/config.h"

namespace metalog::cli {

struct ShapeFlags {
  void add_to(CLI::App& command);
  // Changes only what was given.
  Status apply(Config& config) const;
  // These flags, and for those that were left out, what suits a local cluster on `cores`.
  ShapeFlags for_one_machine(size_t default_storage_nodes) const;

  std::optional<size_t> cores;
  std::map<Role, std::optional<int>> nodes;
  std::map<Role, std::optional<int>> loops;
  std::optional<int> shards;
  std::optional<int> f;
  std::vector<std::string> settings;
};

}  // namespace metalog::cli
