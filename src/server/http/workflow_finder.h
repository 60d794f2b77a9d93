// What the routes for workflows read with the engine's own rights, since a tenant may not: the dispatchers'
// tables, their index and their heartbeats. It serves one thread, and lets all go when it is unused.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "server/http/route.h"
#include "server/workflows/lists/catalog.h"

namespace metalog::http {

class WorkflowFinder {
 public:
  // For the routes that search. No request has this parameter, so only one thread loads the tables.
  static constexpr Bytes kAffinity = "catalog";

  explicit WorkflowFinder(const RouteContext& context)
      : sessions_(context.sessions), options_(context.options), timer_(sessions_.context()) {}

  // Finds only what the exchange's token may read, and answers within its timeout.
  void search(const Exchange& exchange, dispatcher::Query query,
              const client::Callback<dispatcher::Candidates>& done);
  // Whether a function would be called for the ID. Nothing if that can't be told now.
  void check_served(const std::string& id, client::Milliseconds timeout,
                    const std::function<void(std::optional<bool>)>& done);

 private:
  struct Open {
    explicit Open(Sessions::Held held) : session(std::move(held)) {}

    const Sessions::Held session;
    dispatcher::SessionLog log{*session};
    dispatcher::Catalog catalog{log};
    size_t requests = 0;
    bool is_void = false;  // The log was restored.
  };

  Open& begin_request();
  void end_request(bool was_restored);

  Sessions& sessions_;
  const ServerOptions& options_;
  boost::asio::steady_timer timer_;
  std::optional<Open> open_;
};

// The labels and the fair key.
dispatcher::Traits take_traits(QueryString& query);
// They are among the workflows' routes.
Routes schedule_routes(const ServerOptions& options, const std::shared_ptr<WorkflowFinder>& finder);

}  // namespace metalog::http
