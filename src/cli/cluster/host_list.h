// Making a configuration from a list of hosts.
#pragma once

#include <map>

#include "server/node/config.h"

namespace metalog {

struct Host {
  std::string name;
  std::string domain;
  std::map<Role, size_t> nodes;  // Empty unless the list names its roles.
  std::optional<size_t> cores;
};

// One host on each line, optionally followed by its roles, its domain and its cores:
//   db1.example.com  sequencer storage=2 domain=rack1 cores=16  # a comment
// A failure reads "FILE:LINE: what is wrong".
Result<std::vector<Host>> parse_hosts(Bytes content, const std::string& file);

// Whether sequencers in these failure domains, one in each that is listed, outlive the loss of any domain.
bool keeps_a_majority_without_any(const std::vector<std::string>& domains);

struct HostPlan {
  std::map<Role, std::optional<int>> nodes;  // In all. Only for a list that names no roles.
  std::map<Role, std::optional<int>> loops;
  std::optional<size_t> cores;  // Of the hosts for which the list gives none.
  uint16_t first_port = 7400;   // Each node of a host takes the next two.
  std::string data_dir = "/var/lib/metalog";
};

// Adds the hosts' nodes to `config`. Roles that the list doesn't name are spread over domains and hosts.
// Cores decide the loops that the plan leaves open, and may raise the number of shards.
Status lay_out(std::vector<Host> hosts, const HostPlan& layout, Config& config);
// The same for a cluster that exists. A host gets only the nodes that it lacks, and by default it should have
// a storage node and an engine. The new nodes follow the old ones.
Status extend(std::vector<Host> hosts, const HostPlan& layout, Config& config);

}  // namespace metalog
