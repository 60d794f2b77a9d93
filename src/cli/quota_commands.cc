// `metalog quota`: list, set and remove. Each prints the quotas as they then are.
#include <CLI/CLI.hpp>

#include "cli/cluster/survey.h"
#include "cli/streams.h"
#include "cli/target.h"
#include "cli/validators.h"
#include "server/http/quota_json.h"
#include "server/node/quantity.h"

namespace metalog::cli {
namespace {

constexpr int kMostConflicts = 100;

struct Arguments {
  Target target;
  wire::Quota quota;
  std::string stored;
  bool json = false;
};

// A change names the version that it has seen, so that a late attempt undoes no later command.
Status run(const Arguments& arguments, client::Client& client, const std::optional<wire::Quota>& quota) {
  wire::QuotaCommand command;
  for (int conflicts = 0;;) {
    const client::Reply<std::string> reply = client.admin(encoded(wire::Command{command}));
    if (!reply && reply.error().code == client::ErrorCode::kConflict && ++conflicts < kMostConflicts) {
      command = {};
      continue;
    }
    if (!reply) return failure_of(reply.error());
    const std::optional<wire::QuotaList> list = decode<wire::QuotaList>(*reply);
    if (!list) return Failure{"the cluster's answer is malformed: is it of another version?"};
    if (command.quota == quota)
      return print(arguments.json ? http::json_of(list->quotas) + '\n' : format_quotas(list->quotas));
    command = {quota, list->version};
  }
}

Result<std::optional<wire::Quota>> quota_to_set(const Arguments& arguments) {
  wire::Quota quota = arguments.quota;
  if (!arguments.stored.empty()) {
    const Result<uint64_t> bytes = parse_quantity(arguments.stored, Unit::kBytes);
    if (!bytes) return Failure{"--stored: " + bytes.failure().message};
    if ((quota.stored_bytes = *bytes) == 0) return Failure{"--stored: it must be above 0"};
  }
  if (quota.limits_nothing()) return Failure{"give --rate, --stored or both"};
  quota.drop_stars();
  return std::optional(quota);
}

}  // namespace

void add_quota_commands(CLI::App& app) {
  using Change = Result<std::optional<wire::Quota>>;
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& group = *app.add_subcommand("quota", "Limit a tenant's rate and stored bytes");
  group.require_subcommand(1);
  const auto add = [&](const char* name, const char* description, Change (*change_of)(const Arguments&)) {
    CLI::App* command = group.add_subcommand(name, description);
    arguments->target.add_options(*command);
    command->add_flag("--json", arguments->json, "Print JSON");
    if (change_of != nullptr) {
      command->add_option("TENANT", arguments->quota.tenant, "As in `metalog token --tenant`")
          ->required()
          ->check(not_empty());
    }
    on_run(*command, [=]() -> Status {
      const Change change = change_of != nullptr ? change_of(*arguments) : std::optional<wire::Quota>();
      if (!change) return change.failure();
      return arguments->target.with_client(
          [&](client::Client& client) { return run(*arguments, client, *change); });
    });
    return command;
  };

  add("list", "List the quotas, and what their tenants use", nullptr);
  CLI::App* set = add("set", "Set a quota, in place of the tenant's last one", quota_to_set);
  set->add_option("--rate", arguments->quota.rate, "Calls a second")
      ->transform(whole_number(1, wire::kMaxQuotaLimit));
  set->add_option("--stored", arguments->stored, "Such as 10GiB, counting one replica")->check(not_empty());
  set->add_option("--prefix", arguments->quota.prefixes,
                  "Of the tenant's tags. --stored needs it, to count held records")
      ->allow_extra_args(false)
      ->check(not_empty());
  add("remove", "Lift a tenant's limits, and forget what it has used",
      [](const Arguments& given) -> Change { return std::optional(wire::Quota{given.quota.tenant}); });
}

}  // namespace metalog::cli
