// Runs one node in this process, until it is told to stop. SIGTERM hands its duties over first. SIGINT
// stops it at once.
#pragma once

#include "server/http/server.h"
#include "server/node/config.h"

namespace metalog {

// The failure's number if the role halted: starting it again won't help.
inline constexpr int kHalted = ENOTRECOVERABLE;
// The program's exit status in that case.
inline constexpr int kHaltedExitStatus = 3;

struct NodeOptions {
  Config config;
  NodeConfig node;
  // For an engine with no configuration file: nodes that it can ask which cluster this is.
  std::vector<std::string> seeds;
  bool insecure = false;  // No TLS and no tokens, wherever it listens.
  http::StatusRenderer render_status{};
};

Status run_node(NodeOptions options);

}  // namespace metalog
