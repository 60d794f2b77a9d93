// Runs all of one machine's nodes, each as a child process, until it is told to stop.
#pragma once

#include "node/config.h"

namespace metalog {

struct HostOptions {
  std::string host;  // Empty: every node whose address is one of this machine's.
  // Otherwise a node that a signal ended starts again. One that exits has said why, and never does.
  bool leave_dead = false;
  std::vector<std::string> node_arguments;
};

// Returns once no node runs. Fails if any of them did.
Status run_host(const Config& config, const HostOptions& options);

}  // namespace metalog
