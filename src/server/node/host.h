// Runs all of one machine's nodes, each as a child process, until it is told to stop.
#pragma once

#include "server/node/config.h"

namespace metalog {

struct HostOptions {
  std::string host;  // Empty: every node whose address is one of this machine's.
  // Otherwise a node starts again however it has ended, unless it has halted.
  bool leave_dead = false;
  std::vector<std::string> node_arguments;
};

// Returns once no node runs, or all have failed at once. Fails if any of them did, with the number kHalted
// if one has halted.
Status run_host(const Config& config, const HostOptions& options);

}  // namespace metalog
