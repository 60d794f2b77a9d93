// `metalog member add --host` and `remove --host`. The storage nodes change together, so no replica is copied
// to a node that it must then leave again.
#pragma once

#include <span>

#include "cli/see_through.h"

namespace metalog::cli {

Goal adding(const Member& node);
// Call it once storage nodes have been added.
void tell_of_postponed_moves(client::Client& client);
Goal removing(const Member& node);

Status add_hosts(client::Client& client, std::span<const std::string> hosts, const std::string& config_file);
Status remove_hosts(client::Client& client, std::span<const std::string> hosts);

}  // namespace metalog::cli
