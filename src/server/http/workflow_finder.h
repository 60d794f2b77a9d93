// What the routes for workflows read with the engine's own rights, since a tenant may not: the dispatchers'
// tables, their index and their heartbeats. It serves one thread, and lets all go when it is unused.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "server/http/route.h"
#include "server/workflows/lists/catalog.h"
#include "server/workflows/roster/registry.h"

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
  // Of all tenants' unfinished workflows. It gives none unless some function has a version.
  void count_by_version(client::Milliseconds timeout,
                        const client::Callback<dispatcher::Candidates::Counts>& done);
  // Whether a function would be called for the ID. Nothing if that can't be told now.
  void check_served(const std::string& id, const std::string& version, client::Milliseconds timeout,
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

  void search(uint32_t tenant, dispatcher::Query query, client::Milliseconds timeout,
              const client::Callback<dispatcher::Candidates>& done);
  void search_if_any_has_version(uint32_t tenant, const dispatcher::Query& query,
                                 client::Milliseconds timeout,
                                 const client::Callback<dispatcher::Candidates>& done);
  void read_registry(const client::Callback<dispatcher::Registry>& done);
  std::shared_ptr<const dispatcher::Routing> routing_by(const dispatcher::Registry& registry) const;
  Open& begin_request();
  void end_request(bool was_restored);

  Sessions& sessions_;
  const ServerOptions& options_;
  boost::asio::steady_timer timer_;
  std::optional<Open> open_;
};

// Empty if the parameter is missing.
std::string take_version(QueryString& query, Bytes parameter);
// The labels and the fair key.
dispatcher::Traits take_traits(QueryString& query);
// These are among the workflows' routes.
Routes function_routes(const ServerOptions& options, const std::shared_ptr<WorkflowFinder>& finder);
Routes schedule_routes(const ServerOptions& options, const std::shared_ptr<WorkflowFinder>& finder);

}  // namespace metalog::http
