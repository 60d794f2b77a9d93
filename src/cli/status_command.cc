// `metalog status`: health at a glance.
#include <CLI/CLI.hpp>
#include <boost/algorithm/string/join.hpp>
#include <iostream>

#include "cli/cluster/survey.h"
#include "cli/target.h"
#include "server/node/admin.h"

namespace metalog::cli {
namespace {

struct StatusFlags {
  Target target;
  bool json = false;
  bool shards = false;
  bool check = false;
};

// Saves the wait for an answer that can't come.
std::optional<Failure> known_outage(const LocalCluster& local) {
  std::map<Role, size_t> running;
  for (const NodeConfig& node : local.config().nodes) {
    if (node.pid_file.empty() || local.pid_of(node)) ++running[node.role];
  }
  if (running.empty()) return Failure{"no node is running (`metalog up` starts them)"};
  if (running[Role::kSequencer] == 0) return Failure{"no sequencer is running"};
  if (running[Role::kEngine] == 0) return Failure{"no engine is running"};
  return std::nullopt;
}

Result<wire::FullStatus> ask(const Target& target, const LocalCluster* local) {
  if (const auto outage = local != nullptr ? known_outage(*local) : std::nullopt) return *outage;
  Result<client::Options> options = target.options();
  if (!options) return options.failure();
  if (local != nullptr) {
    // There is something to show in any case, and on one machine an answer comes quickly or not at all.
    options->timeout = std::min<client::Milliseconds>(options->timeout, 2s);
    options->silence_limit = 400ms;
  }
  client::Client client(*options);
  return ask_sequencer(client, wire::FullStatus::command(), wire::FullStatus::from);
}

// The rest of the status must show even if this shard is down, or a trim has just taken older beats.
std::optional<dispatcher::Overview> ask_dispatchers(const Target& target, client::Milliseconds timeout) {
  std::optional<dispatcher::Overview> overview;
  std::ignore = target.with_client([&](client::Client& client) {
    for (const uint32_t limit : {64, 16, 4, 1}) {
      const auto page =
          client.read({.tag = dispatcher::kRosterTag, .limit = limit, .backward = true, .timeout = timeout});
      if (page) overview = dispatcher::Overview::of(*page);
      if (page || page.error().code != client::ErrorCode::kTrimmed) break;
    }
    return Status();
  });
  return overview;
}

Status show(const StatusFlags& flags, const LocalCluster* local) {
  const Result<wire::FullStatus> answer = ask(flags.target, local);
  if (!answer && local == nullptr) return answer.failure();
  Survey survey = Survey::of(answer, local);
  if (answer && survey.serving()) survey.workflows = ask_dispatchers(flags.target, flags.check ? 5s : 300ms);
  std::cout << (flags.json ? format_json(survey) : format_text(survey, flags.shards));
  if (flags.check && !survey.problems().empty()) return Failure{boost::join(survey.problems(), "; ")};
  return {};
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto flags = std::make_shared<StatusFlags>();
  CLI::App& command = *app.add_subcommand("status", "Show a cluster's health");
  flags->target.add_options(command);
  command.add_flag("--json", flags->json, "Everything, as JSON");
  command.add_flag("--shards", flags->shards, "Lists healthy shards too");
  command.add_flag("--check", flags->check, "Fails unless all is well");
  on_run(command, [flags]() -> Status {
    if (flags->target.local_dir().empty()) return show(*flags, nullptr);
    const Result<LocalCluster> local = LocalCluster::open(flags->target.local_dir());
    return local ? show(*flags, &*local) : local.failure();
  });
}

}  // namespace metalog::cli
