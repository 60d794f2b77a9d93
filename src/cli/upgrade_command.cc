// `metalog upgrade finalize`.
#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/connection.h"
#include "cli/see_through.h"
#include "cli/streams.h"
#include "cli/target.h"
#include "server/node/admin.h"
#include "server/sequencer/admin/upgrade.h"
#include "server/workflows/history/old_restarts.h"

namespace metalog::cli {
namespace {

constexpr size_t kMostNamed = 100;

std::string lines_about(Bytes heading, const std::map<std::string, std::string>& copies, Bytes joint) {
  if (copies.empty()) return "";
  std::string out = text(heading, " (", copies.size(), "):\n");
  size_t named = 0;
  for (const auto& [copy, more] : copies) {
    if (++named > kMostNamed) break;
    append_escaped(out += "  ", text(copy, joint, more));
    out += '\n';
  }
  return out;
}

// It comes last, since until then a node of an earlier release may restart more workflows.
Status list_old_restarts(const client::Options& options, std::vector<std::string> tenants) {
  if (options.token.empty()) tenants = {""};  // The cluster has no tokens, so it has only one tenant.
  Connection connection(options, false);
  const auto found = connection.await<dispatcher::OldCopies>(
      [&](dispatcher::Log& log, const auto& done) { dispatcher::list_old_restarts(log, tenants, done); });
  if (!found) {
    return Failure{text(
        "erasures may still miss the copies of restarted workflows, since the search for those ", "failed: ",
        found.error().message, ". Run this again, with the right to read and append to every tag")};
  }
  if (const size_t count = found->listed.size(); count > 0)
    std::cout << "Erasures now find the copies of restarted workflows (" << count << ").\n";
  std::cout << lines_about(
                   "These tags say that they are copies of workflows that may be another tenant's. Erasures "
                   "miss them until you run this again with --tenant-prefix and a prefix that both have",
                   found->doubted, " of ")
            << lines_about("Erasures may miss these copies, which couldn't be listed", found->refused, ": ");
  return {};
}

// The command names its version, so that a late attempt can't finalize the next upgrade.
Status finalize(const Target& target, const std::vector<std::string>& tenants) {
  const auto options = target.options();
  if (!options) return options.failure();
  client::Client client(*options);
  const auto status = ask_sequencer<wire::ClusterStatus>(client, wire::StatusCommand{});
  if (!status) return status.failure();
  const ClusterVersion version = std::max(this_release().newest, newest_version(status->supplement));
  const Status raised =
      see_through(client, wire::FinalizeCommand{version}, text("The cluster has version ", version, '.'));
  return raised && version >= kThirdClusterVersion ? list_old_restarts(*options, tenants) : raised;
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
  const auto tenants = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--tenant-prefix", *tenants,
                  "All tags with it are one tenant's, so believe those that say they are copies of others")
      ->allow_extra_args(false);
  on_run(command, [target, tenants] { return finalize(*target, *tenants); });
}

}  // namespace metalog::cli
