// `metalog member add|drain|remove|replace`. Each repeats a command until the sequencer says that it is done,
// so it can be interrupted and run again.
#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/cluster/local_cluster.h"
#include "cli/host_members.h"
#include "cli/see_through.h"
#include "cli/target.h"
#include "cli/validators.h"
#include "server/node/admin.h"
#include "server/node/config_file.h"

namespace metalog::cli {
namespace {

// `metalog up` holds the lock until the cluster serves.
constexpr Duration kLockPatience = 60s;

struct MemberFlags {
  Target target;
  std::string old_name;
  std::string new_name;
  std::string config;
  std::string role;
  std::vector<std::string> hosts;
};

using Pins = std::vector<ShardId>;

// The sequencers take the pins from their files at each start, so the file must have those that it inherits.
Result<Member> member_in(const Config& config, const std::string& name, const Pins& inherited) {
  const NodeConfig* node = config.find(name);
  if (node == nullptr) return Failure{config.file + " has no node named '" + name + "'"};
  for (const ShardId shard : inherited) {
    if (std::ranges::count(node->pinned_shards, shard) == 0) {
      return Failure{text("shard ", shard, " is pinned to the node that ", name,
                          " replaces: add it to the pinned_shards of ", name, " in ", config.file)};
    }
  }
  return node->member();
}

// Other commands, and people, may change the file while this one waits. So each change reads it afresh, under
// the folder's lock.
template <class Change>
std::invoke_result_t<Change, LocalCluster&> change_local(const std::string& dir, Change change) {
  const Result<Fd> lock = lock_folder(dir, kLockPatience);
  Result<LocalCluster> local = LocalCluster::open(dir);
  if (!local) return local.failure();
  return lock ? change(*local) : lock.failure();
}

Result<Member> start_local(LocalCluster& local, const std::string& name, std::optional<Role> role,
                           const Pins& inherited) {
  if (local.config().find(name) == nullptr) {
    if (!role) return Failure{name + " is new, so give its --role"};
    if (const Status added = local.add_node(name, *role, inherited); !added) return added.failure();
  }
  Result<Member> member = member_in(local.config(), name, inherited);
  const NodeConfig& node = *local.config().find(name);
  if (member && !local.pid_of(node)) {
    if (const Result<pid_t> started = local.start(node); !started) return started.failure();
    std::cout << "Started " << node.name << ", which logs to " << local.log_file(node) << std::endl;
  }
  return member;
}

Status retire_local(LocalCluster& local, const std::string& name) {
  if (local.config().find(name) == nullptr) return {};
  const NodeConfig node = *local.config().find(name);
  if (const Result<size_t> stopped = local.stop({&node, 1}); !stopped) return stopped.failure();
  if (Status removed = local.remove_node(name); !removed) return removed;
  std::cout << "Stopped " << name << ". You may delete " << local.config().path_to(node.dir) << '\n';
  return {};
}

// In a local cluster the node is also made, if it is new, and started.
Result<Member> prepare(const MemberFlags& flags, std::optional<Role> role, const Pins& inherited) {
  if (!flags.config.empty()) {
    const Result<Config> config = load_config(flags.config);
    return config ? member_in(*config, flags.new_name, inherited) : config.failure();
  }
  if (flags.target.local_dir().empty()) return Failure{"give --config, a file that describes the new node"};
  return change_local(flags.target.local_dir(), [&](LocalCluster& local) {
    return start_local(local, flags.new_name, role, inherited);
  });
}

Result<Pins> shards_pinned_to(client::Client& client, const std::string& name) {
  const auto status = ask_sequencer<wire::ClusterStatus>(client, wire::StatusCommand{});
  if (!status) return status.failure();
  Pins shards;
  for (const Pin& pin : status->additions.policy.pins) {
    if (std::ranges::binary_search(pin.nodes, name)) shards.push_back(pin.shard);
  }
  return shards;
}

// `replaces` says that it takes the old node's place.
Status add(const MemberFlags& flags, client::Client& client, std::optional<Role> role,
           bool replaces = false) {
  const Result<Pins> inherited = replaces ? shards_pinned_to(client, flags.old_name) : Pins();
  if (!inherited) return inherited.failure();
  const Result<Member> member = prepare(flags, role, *inherited);
  if (!member) return member.failure();
  if (role && member->role != *role) return Failure{text(member->name, " isn't a ", name_of(*role), " node")};
  if (replaces && member->role == Role::kStorage) {
    Status begun =
        see_through(client, wire::DatedChange{.change = wire::ReplaceCommand{flags.old_name, *member}},
                    text(member->name, " takes over from ", flags.old_name, '.'));
    if (!begun) return begun;
  }
  Status added = see_through(client, {adding(*member)});
  if (added && !replaces && member->role == Role::kStorage) tell_of_postponed_moves(client);
  return added;
}

// Fails with ENOENT if there is no such member.
Result<Role> role_of_member(client::Client& client, const std::string& name) {
  const auto status = ask_sequencer<wire::ClusterStatus>(client, wire::StatusCommand{});
  if (!status) return status.failure();
  for (const wire::NodeStatus& node : status->nodes) {
    if (node.member.name == name) return node.member.role;
  }
  return Failure{"no member is named '" + name + "'", ENOENT};
}

// The sequencer takes the removal of a name that it doesn't know as done, which would hide a typing mistake.
// But an interrupted run may have left the node in a local cluster's file.
Status remove_member(const MemberFlags& flags, client::Client& client) {
  const Result<LocalCluster> local = LocalCluster::open(flags.target.local_dir());
  const bool is_local = local && local->config().find(flags.old_name) != nullptr;
  if (!is_local) {
    if (const Result<Role> role = role_of_member(client, flags.old_name); !role) return role.failure();
  }
  Status removed = see_through(client, {removing({.name = flags.old_name})});
  if (!removed || !is_local) return removed;
  return change_local(flags.target.local_dir(),
                      [&](LocalCluster& fresh) { return retire_local(fresh, flags.old_name); });
}

// Whether a file that the command was given has the old node, so that its name is no typing mistake.
bool is_in_file(const MemberFlags& flags) {
  const Result<Config> config =
      load_config(flags.config.empty() ? LocalCluster::config_file(flags.target.local_dir()) : flags.config);
  return config && config->find(flags.old_name) != nullptr;
}

Status replace(const MemberFlags& flags, client::Client& client) {
  if (flags.old_name == flags.new_name) {
    return Failure{
        "a node that keeps its name needs no replacing: start it, and if it moved, run `member add`"};
  }
  const Result<Role> role = role_of_member(client, flags.old_name);
  if (role) {
    const Status added = add(flags, client, *role, true);
    return added ? remove_member(flags, client) : added;
  }
  // An earlier run was interrupted in its last step.
  if (role.failure().error_number != ENOENT || !is_in_file(flags) || !role_of_member(client, flags.new_name))
    return role.failure();
  if (!flags.target.local_dir().empty()) return remove_member(flags, client);
  std::cout << flags.old_name << " is no member." << std::endl;
  return {};
}

Status drain(const MemberFlags& flags, client::Client& client) {
  return see_through(client, wire::DatedChange{.change = wire::DrainCommand{flags.old_name}},
                     flags.old_name + " holds no replica.");
}

}  // namespace

void add_member_commands(CLI::App& app) {
  const auto flags = std::make_shared<MemberFlags>();
  CLI::App& member =
      *app.add_subcommand("member", "Add, drain, remove or replace a node of a running cluster");
  member.require_subcommand(1);
  const auto command = [&](const char* name, const char* help, auto action) {
    CLI::App* made = member.add_subcommand(name, help);
    flags->target.add_options(*made);
    on_run(*made, [flags, action]() -> Status {
      if (flags->old_name.empty() && flags->new_name.empty() && flags->hosts.empty())
        return Failure{"give a node's name"};
      return flags->target.with_client([&](client::Client& client) { return action(*flags, client); });
    });
    return made;
  };
  CLI::App* adding = command("add", "Add a node, give a moved one its new address, or end a drain",
                             [](const MemberFlags& given, client::Client& client) {
                               return given.hosts.empty() ? add(given, client, role_named(given.role))
                                                          : add_hosts(client, given.hosts, given.config);
                             });
  CLI::App* draining = command("drain", "Move a storage node's replicas to the others", drain);
  CLI::App* removing =
      command("remove", "Drain a node and take it out of the cluster",
              [](const MemberFlags& given, client::Client& client) {
                return given.hosts.empty() ? remove_member(given, client) : remove_hosts(client, given.hosts);
              });
  CLI::App* replacing = command("replace", "Add one node, and then remove another", replace);
  for (CLI::App* each : {draining, removing, replacing}) {
    each->add_option("name", flags->old_name, "The member")->required();
  }
  for (CLI::App* each : {adding, replacing}) {
    each->add_option("new", flags->new_name, "The new node")->required();
    each->add_option("--config", flags->config, "A configuration that describes it. Not needed with --dir")
        ->check(no_url());
  }
  adding->add_option("--role", flags->role, "In a local cluster: makes and starts the node")
      ->check(CLI::IsMember({"sequencer", "storage", "relay"}));
  for (auto [each, name] : {std::pair(adding, "new"), std::pair(removing, "name")}) {
    each->add_option("--host", flags->hosts, "In place of a name: all the nodes of these hosts")
        ->excludes(each->get_option(name)->required(false));
  }
  adding->get_option("--host")->needs("--config")->excludes("--role");
  add_excuse_command(member);
}

}  // namespace metalog::cli
