// `metalog member excuse`: lets the sequencers start without a storage node that is dead or emptied.
#include <iostream>

#include "cli/cluster/local_cluster.h"
#include "cli/commands.h"
#include "cli/secret_choice.h"
#include "server/node/config_file.h"
#include "server/node/local_endpoints.h"
#include "server/node/visitor.h"
#include "server/sequencer/raft/consent.h"
#include "server/sequencer/raft/excuse.h"

namespace metalog::cli {
namespace {

struct ExcuseFlags {
  std::string name;
  std::string dir = kDefaultClusterDir;
  std::string config;
  SecretChoice secret;
};

Status excuse(const ExcuseFlags& flags, const Config& config) {
  raft::ExcuseOptions options{.sequencers = config.members(), .name = flags.name};
  std::erase_if(options.sequencers, [](const Member& member) { return member.role != Role::kSequencer; });
  options.is_for_consent = options.sequencers.size() <= raft::kMostThatNeedConsent;
  ClusterAccess access{.cluster = config.cluster, .secret_file = config.path_to(config.secret_file)};
  flags.secret.apply(access.secret_file);
  for (const Member& sequencer : options.sequencers) access.endpoints.push_back(sequencer.endpoint);
  Visitor visitor("excuse");
  if (Status connected = visitor.connect(access); !connected) return connected;

  bool was_needed = false;
  const auto make = [&](Env& env, const Visitor::End& end) {
    options.on_end = [&was_needed, end](const Result<bool>& outcome) {
      was_needed = outcome && *outcome;
      end(outcome ? Status() : outcome.failure());
    };
    return raft::make_excuser(env, options);
  };
  if (Status ended = visitor.run(make, nullptr); !ended) return ended;
  std::cout << (was_needed ? text("This election won't wait for ", flags.name,
                                  ". If it is gone for good, remove or replace it.\n")
                           : "A sequencer leads already, so nothing was changed.\n");
  return {};
}

}  // namespace

void add_excuse_command(CLI::App& member) {
  const auto flags = std::make_shared<ExcuseFlags>();
  CLI::App& command =
      *member.add_subcommand("excuse", "Let the sequencers start without a dead or emptied storage node");
  command.add_option("name", flags->name, "The storage node")->required();
  auto* dir = command.add_option("--dir", flags->dir, "A local cluster's folder")
                  ->check(no_url())
                  ->check(not_empty())
                  ->capture_default_str();
  command.add_option("--config", flags->config, "The cluster's newest configuration")
      ->check(no_url())
      ->check(not_empty())
      ->excludes(dir);
  flags->secret.add_to(command);
  on_run(command, [flags]() -> Status {
    const Result<Config> config =
        load_config(flags->config.empty() ? LocalCluster::config_file(flags->dir) : flags->config);
    return config ? excuse(*flags, *config) : config.failure();
  });
}

}  // namespace metalog::cli
