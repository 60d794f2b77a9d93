// People spell one host or failure domain in several ways, and it must never count as two that fail apart.
#pragma once

#include <string>
#include <vector>

#include "server/node/config.h"

namespace metalog {

// Equal for two spellings of one host or domain, as far as the text can tell: case, blanks, a name's last
// dot and the forms of an IP address make no difference.
std::string spelling_key(const std::string& name);
// The same for a host, but all loopback addresses are one machine.
std::string machine_key(const std::string& host);
// Gives each domain the spelling that it has at its first node.
void unify_domains(std::vector<NodeConfig>& nodes);

}  // namespace metalog
