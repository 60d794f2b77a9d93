// A node's HTTP side: /healthz and /metrics on every node, and the API on engines. It has its own threads,
// and reaches the log as any client does.
#pragma once

#include <memory>
#include <string>

#include "common/base/result.h"
#include "common/security/security.h"
#include "common/wire/admin.h"
#include "common/wire/object_terms.h"
#include "server/http/dispatchers_help.h"
#include "server/objects/queue_sizes.h"
#include "server/runtime/health.h"
#include "server/runtime/passed_call.h"
#include "server/runtime/system.h"
#include "server/workflows/roster/roster.h"

namespace metalog::wire {
struct FullStatus;
}

namespace metalog::http {

// Gives the JSON of `metalog status`.
using StatusRenderer =
    std::function<std::string(const wire::FullStatus&, std::optional<dispatcher::Overview>)>;

struct ServerOptions {
  HealthSource health;
  const Security* security = nullptr;  // With it, the API needs tokens. It must outlive the server.
  bool https = false;                  // Only with `security`.
  std::string engine;                  // An endpoint. With it, the API is served.
  std::string dispatchers_password;    // With it, that engine lets the dispatchers' tags be used.
  dispatcher::Options dispatcher;
  size_t threads = 1;
  size_t memory_bytes = 256 * kMiB;  // For bodies and answers that are on their way.
  Duration patience = 120s;  // For a request to begin, for it to arrive, and for its answer to be taken.
  // The addresses of the configuration's engines, which may include this one.
  std::vector<std::string> listed_engines{};
  std::string own_address{};
  StatusRenderer render_status{};
  // Null while this engine has no dispatcher.
  std::function<DispatchersHelp*()> dispatchers_help = [] { return nullptr; };
  // As this engine knows them. Any thread may call these.
  std::function<ClusterVersion()> cluster_version = [] { return ClusterVersion(); };
  std::function<ObjectTerms()> object_terms = [] { return ObjectTerms(); };
  std::shared_ptr<objects::QueueSizes> queue_sizes = std::make_shared<objects::QueueSizes>();
};

class Server {
 public:
  // It serves until it is stopped or destroyed.
  static Result<std::unique_ptr<Server>> start(ServerOptions options);
  virtual ~Server() = default;

  // Takes HTTP connections from now on. Call it at most once.
  virtual Status listen(const Fd& listener) = 0;
  // A CallHandler, for a server with an engine. Any thread may call it.
  virtual std::function<void()> serve(const PassedCall& passed) = 0;
  // Nothing is answered, and `health` isn't called, once it has returned.
  virtual void stop() = 0;

  // Has requests that come from now on dated after this moment. Any thread may call it.
  virtual void look_at_sockets() = 0;
};

}  // namespace metalog::http
