#include "cli/shape_flags.h"

#include <CLI/CLI.hpp>

#include "cli/validators.h"
#include "server/node/sizing.h"

namespace metalog::cli {

void ShapeFlags::add_to(CLI::App& command) {
  constexpr int kMaxNodes = 2000;
  const auto count = [&](const char* flag, Role role, int least, int most, const char* help) {
    command.add_option(flag, nodes[role], help)->transform(whole_number(least, most));
  };
  command
      .add_option("--cores", cores, "Choose what other flags leave open, for a machine with so many cores")
      ->transform(whole_number(1, kMaxCores));
  count("--sequencers", Role::kSequencer, 1, 7, "Sequencers: 3, or 5 to outlive two failures");
  count("--storage", Role::kStorage, 1, kMaxNodes, "Storage nodes");
  count("--engines", Role::kEngine, 1, kMaxNodes, "Engines");
  count("--relays", Role::kRelay, 0, kMaxNodes, "Relays, which only a large cluster needs");
  command.add_option("--shards", shards, "Shards (default 16)")->transform(whole_number());
  command.add_option("--f", f, "How many of a shard's replicas may fail (default 1)")
      ->transform(whole_number());
  for (const Role role : {Role::kStorage, Role::kEngine, Role::kRelay}) {
    command
        .add_option(text("--", name_of(role), "-loops"), loops[role],
                    text("Threads of each ", name_of(role), " node"))
        ->transform(whole_number(1, kMaxLoops));
  }
  command.add_option("--set", settings, "A setting, such as retention.age=1h or engine.memory=1GiB")
      ->type_name("KEY=VALUE");
}

Status ShapeFlags::apply(Config& config) const {
  std::vector<std::string> assignments = settings;
  if (const auto storage = nodes.find(Role::kStorage); storage != nodes.end() && storage->second == 1)
    assignments.insert(assignments.begin(), "cluster.f=0");
  if (shards) assignments.push_back(text("cluster.shards=", *shards));
  if (f) assignments.push_back(text("cluster.f=", *f));
  for (const std::string& assignment : assignments) {
    if (Status assigned = assign_setting(config, assignment); !assigned) return assigned;
  }
  return {};
}

ShapeFlags ShapeFlags::for_one_machine(size_t default_storage_nodes) const {
  ShapeFlags filled = *this;
  if (!cores) return filled;
  // Functions spread over engines by their endpoints, so more nodes come before more loops.
  std::optional<int>& engines = filled.nodes[Role::kEngine];
  std::optional<int>& engine_loops = filled.loops[Role::kEngine];
  if (!engines) engines = std::max<size_t>(local_engine_loops(*cores) / engine_loops.value_or(1), 2);
  if (!engine_loops) engine_loops = loops_for_each(local_engine_loops(*cores), *engines);
  const size_t storage_nodes = filled.nodes[Role::kStorage].value_or(default_storage_nodes);
  std::optional<int>& storage_loops = filled.loops[Role::kStorage];
  if (!storage_loops) storage_loops = loops_for_each(local_storage_loops(*cores), storage_nodes);
  // Of two assignments the later counts, so this one yields to --shards and --set.
  filled.settings.insert(filled.settings.begin(),
                         text("cluster.shards=", shards_for(storage_nodes * *storage_loops)));
  return filled;
}

}  // namespace metalog::cli
