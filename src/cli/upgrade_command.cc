// `metalog upgrade finalize`.
#include <CLI/CLI.hpp>

#include "cli/see_through.h"
#include "cli/target.h"
#include "server/node/admin.h"
#include "server/sequencer/admin/upgrade.h"

namespace metalog::cli {
namespace {

// The command names its version, so that a late attempt can't finalize the next upgrade.
Status finalize(client::Client& client) {
  const auto status = ask_sequencer<wire::ClusterStatus>(client, wire::StatusCommand{});
  if (!status) return status.failure();
  const ClusterVersion version = std::max(this_release().newest, newest_version(status->supplement));
  return see_through(client, wire::FinalizeCommand{version}, text("The cluster has version ", version, '.'));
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
  on_run(command, [target] { return target->with_client(finalize); });
}

}  // namespace metalog::cli
