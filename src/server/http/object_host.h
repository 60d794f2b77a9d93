// Runs one thread's keys, queues, locks and positions on its event loop, for their routes.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "server/http/forwarder.h"
#include "server/objects/objects.h"

namespace metalog::http {

class ObjectHost {
 public:
  // No copy of it is called twice.
  using Start = std::function<objects::Objects::Pending(objects::Caller)>;

  explicit ObjectHost(const RouteContext& context);

  // Ends a handler that has taken its parameters. Unless those are wrong, or there is a `fault`, it has
  // `start` make the call, and responds with the answer.
  void serve(Exchange& exchange, const std::optional<client::Error>& fault, const Start& start,
             Duration wait = {});
  // The same, unless another engine is serving the key's calls.
  void serve_or_forward(Exchange& exchange, const std::optional<client::Error>& fault, const Start& start,
                        const Forwarding& how);

  objects::Objects& objects() { return objects_; }

 private:
  void wake_at(Time time);
  void poll();

  Sessions& sessions_;
  boost::asio::steady_timer timer_;
  Time armed_for_ = kNever;
  Forwarder forwarder_;
  objects::Objects objects_;
};

Routes state_routes(const std::shared_ptr<ObjectHost>& host);
Routes queue_routes(const std::shared_ptr<ObjectHost>& host);
Routes lock_and_position_routes(const std::shared_ptr<ObjectHost>& host);

inline auto on(const std::shared_ptr<ObjectHost>& host, void (*handle)(ObjectHost&, Exchange&)) {
  return [host, handle](Exchange& exchange) { handle(*host, exchange); };
}

// The parameter `lease`.
client::Milliseconds take_lease(QueryString& query, client::Milliseconds by_default);
std::string take_needed_id(Exchange& exchange);

}  // namespace metalog::http
