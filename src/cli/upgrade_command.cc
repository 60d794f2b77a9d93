// `metalog upgrade finalize`.
#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/connection.h"
#include "cli/see_through.h"
#include "cli/target.h"
#include "server/node/admin.h"
#include "server/sequencer/admin/upgrade.h"
#include "server/workflows/history/old_restarts.h"

namespace metalog::cli {
namespace {

// It comes last, since until then a node of an earlier release may restart more workflows.
Status list_old_restarts(const client::Options& options) {
  Connection connection(options, false);
  const auto found = connection.await<size_t>(dispatcher::list_old_restarts);
  if (!found) {
    return Failure{text(
        "erasures may still miss the copies of restarted workflows, since the search for those ", "failed: ",
        found.error().message, ". Run this again, with the right to read and append to every tag")};
  }
  if (*found > 0) std::cout << "Erasures now find the copies of restarted workflows (" << *found << ").\n";
  return {};
}

// The command names its version, so that a late attempt can't finalize the next upgrade.
Status finalize(const Target& target) {
  const auto options = target.options();
  if (!options) return options.failure();
  client::Client client(*options);
  const auto status = ask_sequencer<wire::ClusterStatus>(client, wire::StatusCommand{});
  if (!status) return status.failure();
  const ClusterVersion version = std::max(this_release().newest, newest_version(status->supplement));
  const Status raised =
      see_through(client, wire::FinalizeCommand{version}, text("The cluster has version ", version, '.'));
  return raised && version == kThirdClusterVersion ? list_old_restarts(*options) : raised;
}

}  // namespace

void add_upgrade_command(CLI::App& app) {
  const auto target = std::make_shared<Target>();
  CLI::App& upgrade = *app.add_subcommand("upgrade", "End a rolling upgrade");
  upgrade.require_subcommand(1);
  CLI::App& command = *upgrade.add_subcommand(
      "finalize",
      "Wait until every node runs the new release, and switch its formats on. No node can go back then");
  target->add_options(command);
  on_run(command, [target] { return finalize(*target); });
}

}  // namespace metalog::cli
