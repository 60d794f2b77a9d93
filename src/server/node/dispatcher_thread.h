// Runs an engine node's dispatcher, as a client of that engine. It watches the registered functions, and the
// dispatcher runs only while there is any, there or in the file.
#pragma once

#include "common/actor/actor.h"
#include "common/security/security.h"
#include "server/http/dispatchers_help.h"
#include "server/runtime/health.h"
#include "server/workflows/base/context.h"

namespace metalog {

class DispatcherThread : public http::DispatchersHelp {
 public:
  struct Options {
    dispatcher::Options dispatcher;
    ClusterId cluster{};
    std::string engine;                               // Its endpoint.
    std::string password;                             // By which that engine knows its dispatcher.
    const Security* security = nullptr;               // Must outlive it.
    std::function<ClusterVersion()> cluster_version;  // It is current after a strong read.
  };

  static Result<std::unique_ptr<DispatcherThread>> start(Options options);

  // Any thread may call these. They block for a second at most.
  virtual void hand_over() = 0;
  virtual void add_metrics(NodeHealth& health) = 0;
};

}  // namespace metalog
