#include "cli/host_members.h"

#include <iostream>

#include "server/node/admin.h"
#include "server/node/config_file.h"
#include "server/node/spelling.h"
#include "server/ordering/state.h"

namespace metalog::cli {
namespace {

constexpr size_t kSequencersThatOutliveOne = 3;

bool runs_on(const Member& node, const std::string& host) {
  const auto endpoint = Endpoint::parse(node.endpoint);
  return endpoint && spelling_key(endpoint->host) == spelling_key(host);
}

std::vector<Member> those_on(std::span<const std::string> hosts, std::vector<Member> nodes) {
  std::erase_if(nodes, [&](const Member& node) {
    return std::ranges::none_of(hosts, [&](const std::string& host) { return runs_on(node, host); });
  });
  return nodes;
}

// The sequencers come last, so that they stay as they are if a storage node's change is refused.
Status change(client::Client& client, const std::vector<Member>& nodes, Goal (*goal_for)(const Member&)) {
  std::vector<Goal> sequencers;
  std::vector<Goal> others;
  for (const Member& node : nodes)
    (node.role == Role::kSequencer ? sequencers : others).push_back(goal_for(node));
  const Status changed = see_through(client, std::move(others));
  return changed ? see_through(client, std::move(sequencers)) : changed;
}

Status check_enough_stay(Role role, size_t enough, const std::vector<Member>& all,
                         const std::vector<Member>& leaving) {
  const size_t before = std::ranges::count(all, role, &Member::role);
  const size_t after = before - std::ranges::count(leaving, role, &Member::role);
  if (after >= std::min(before, enough)) return {};
  return Failure{text("that would leave only ", after, " of the ", before, ' ', name_of(role),
                      " nodes: first add or replace some on other hosts")};
}

}  // namespace

Goal adding(const Member& node) {
  return {wire::DatedChange{.change = wire::AddCommand{node}}, node.name + " is a member."};
}

void tell_of_postponed_moves(client::Client& client) {
  const auto status = ask_sequencer<wire::ClusterStatus>(client, wire::StatusCommand{});
  if (!status) return;
  for (const wire::NodeStatus& node : status->nodes) {
    if (!node.up && node.replicas > 0)
      std::cout << node.member.name
                << " is down, so its shards are balanced only once it is back or removed.\n";
  }
}

Goal removing(const Member& node) {
  return {wire::DatedChange{.change = wire::RemoveCommand{node.name}}, node.name + " is no member."};
}

Status add_hosts(client::Client& client, std::span<const std::string> hosts, const std::string& config_file) {
  const Result<Config> config = load_config(config_file);
  if (!config) return config.failure();
  for (const std::string& host : hosts) {
    if (std::ranges::none_of(config->nodes, [&](const auto& node) { return runs_on(node.member(), host); }))
      return Failure{text(config_file, " has no node on '", host, "'")};
  }
  Status added = change(client, those_on(hosts, config->members()), adding);
  if (added) tell_of_postponed_moves(client);
  return added;
}

Status remove_hosts(client::Client& client, std::span<const std::string> hosts) {
  const auto status = ask_sequencer<wire::ClusterStatus>(client, wire::StatusCommand{});
  if (!status) return status.failure();
  std::vector<Member> all;
  for (const wire::NodeStatus& node : status->nodes) all.push_back(node.member);
  const std::vector<Member> leaving = those_on(hosts, all);
  // After a typing mistake, the operator would switch off a host that still has its replicas.
  for (const std::string& host : hosts) {
    if (those_on({&host, 1}, leaving).empty())
      return Failure{"no member runs on '" + host + "': leave it out if it has been removed already"};
  }
  Status allowed = check_enough_stay(Role::kSequencer, kSequencersThatOutliveOne, all, leaving);
  if (allowed) allowed = check_enough_stay(Role::kStorage, full_replica_count(status->f), all, leaving);
  return allowed ? change(client, leaving, removing) : allowed;
}

}  // namespace metalog::cli
