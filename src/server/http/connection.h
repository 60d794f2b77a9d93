// Speaks HTTP/1.1 on one accepted socket, one request at a time, until either side closes it.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "common/security/tls.h"
#include "server/http/arrival.h"
#include "server/http/budget.h"
#include "server/http/exchange.h"
#include "server/http/slow_queue.h"

namespace metalog::http {

// What one thread's connections share. It must outlive them.
struct Budgets {
  Budgets(size_t max_connections, size_t memory_bytes, Duration callers_patience);

  // A newcomer takes the place of the oldest connection that has no call, and calls can't take all places. So
  // /healthz always gets in.
  Budget connections;
  Budget calls;
  Budget call_bytes;
  Budget owed_bytes;        // For the answer to a call that has taken effect, once that is full.
  Budget stranger_bytes;    // Held before a token is shown, or for what needs none.
  SlowQueue strangers;      // Connections whose last request had no valid token wait here for their next.
  size_t many_connections;  // Fewer can't run out of files, even with a session each.
  // A connection whose descriptor is this high uses one of those that the node needs for itself.
  const uint64_t first_reserved_file;
  const size_t work_bytes;  // For each WorkLine.
  const Duration patience;  // As in ServerOptions.
};

// Returns at once. `tls` may be null.
void serve_connection(boost::asio::ip::tcp::socket socket, const TlsContext* tls, Service& service,
                      Budgets& budgets, const Arrival& arrival, ListenerWatch& listener);

}  // namespace metalog::http
