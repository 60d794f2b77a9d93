// Speaks HTTP/1.1 on one accepted socket, one request at a time, until either side closes it.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "http/exchange.h"

namespace boost::asio::ssl {
class context;
}

namespace metalog::http {

// The request's views hold until it has been answered, which must happen on the socket's own thread.
using Handler = std::function<void(const Request&, const Respond&)>;

// Returns at once. `tls` may be null. The handler is destroyed when the connection ends.
void serve_connection(boost::asio::ip::tcp::socket socket, boost::asio::ssl::context* tls, Handler handler);

}  // namespace metalog::http
