// Which of a configuration's hosts are this machine.
#pragma once

#include <map>
#include <set>

#include "server/node/config.h"

namespace metalog {

// Each host as the configuration spells it, and the address of this machine that it stands for.
using OwnHosts = std::map<std::string, std::string>;

// Blocks while it looks the names up.
OwnHosts find_own_hosts(const std::set<std::string>& hosts);
// Whether the node's folder exists, and so it has probably run here before.
bool has_data_here(const Config& config, const NodeConfig& node);
// Fails if two names of one address count as two failure domains.
Status check_one_domain(const Config& config, const OwnHosts& own);

}  // namespace metalog
