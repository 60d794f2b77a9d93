// A node's HTTP side: /healthz and /metrics on every node, and the API on engines. It has its own threads,
// and reaches the log as any client does.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "metalog/types.h"
#include "runtime/health.h"
#include "security/certificates.h"

namespace metalog::http {

struct ServerOptions {
  std::string host;  // An IP address or a name of this machine.
  uint16_t port = 0;
  HealthSource health;
  std::optional<ServerIdentity> identity;  // With it, HTTPS.
  std::optional<Secret> secret;            // With it, the API needs tokens.
  std::optional<client::Options> engine;   // With it, the API is served. Its token must allow everything.
  size_t threads = 1;
};

class Server {
 public:
  // Fails if it can't listen. It serves until it is destroyed.
  static Result<std::unique_ptr<Server>> start(ServerOptions options);
  virtual ~Server() = default;
};

}  // namespace metalog::http
