// A stream of messages over TCP, TLS or a Unix socket, on an Asio loop.
#pragma once

#include <memory>

#include "client/dialer.h"
#include "client/endpoint.h"
#include "common/wire/message.h"

namespace boost::asio {
class io_context;
namespace ssl {
class context;
}
}  // namespace boost::asio

namespace metalog::client {

// Trusts only the nodes that the authority in this PEM file vouches for.
Result<std::shared_ptr<boost::asio::ssl::context>> load_trust(const std::string& ca_file);

class Connection {
 public:
  static constexpr size_t kLookAhead = 4;

  // Is called by the loop, never from within a call to the connection. `label` tells its connections apart.
  class Listener {
   public:
    virtual ~Listener() = default;
    // Connecting has come a step further, or the peer sent bytes. A write shows nothing, since the kernels
    // take megabytes for a peer that is paused.
    virtual void on_activity(size_t /*label*/) {}
    // This message comes after at most kLookAhead others. It is a chance to prefetch.
    virtual void expect(const Message& /*message*/) {}
    virtual void on_message(size_t label, const Message& message) = 0;
    // The connection has closed itself.
    virtual void on_lost(size_t label, const std::string& reason) = 0;
  };

  // Starts to connect. `trust` is needed for TLS.
  static std::shared_ptr<Connection> open(boost::asio::io_context& context, const Endpoint& endpoint,
                                          boost::asio::ssl::context* trust, std::weak_ptr<Listener> listener,
                                          size_t label, Duration stagger = Dialer::kUsualStagger,
                                          std::shared_ptr<Dialer::Rotation> rotation = nullptr);
  // Takes over an accepted socket.
  static std::shared_ptr<Connection> adopt(boost::asio::io_context& context, int descriptor,
                                           std::weak_ptr<Listener> listener, size_t label);
  virtual ~Connection() = default;

  // What is added here goes out in one write, at the end of the loop's turn or once connected.
  virtual Buffer& output() = 0;
  // Starts that write now.
  virtual void flush() = 0;
  virtual size_t unsent_bytes() const = 0;
  // Until then, no output can have reached the peer.
  virtual bool was_established() const = 0;
  virtual bool is_looking_up() const = 0;
  // Whether part of a message has arrived.
  virtual bool is_receiving() const = 0;
  // Gives back the room that large messages took: that for input once the next message has come.
  virtual void shrink() = 0;
  // The listener hears no more.
  virtual void close() = 0;
};

}  // namespace metalog::client
