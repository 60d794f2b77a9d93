// Gets from an endpoint to a connected socket, on an Asio loop.
#pragma once

#include <functional>
#include <memory>

#include "client/endpoint.h"
#include "common/base/types.h"

namespace boost::asio {
class io_context;
}

namespace metalog::client {

// A name's first address may be silent. So each is dialled `stagger` after the one before, or as soon as that
// has failed, and the first to get through wins, as in RFC 8305.
class Dialer {
 public:
  static constexpr Duration kUsualStagger = 250ms;

  // What a name's dials remember. A paused engine's kernel still accepts connections, and would win every
  // race. So each dial begins after the address that won the last.
  struct Rotation {
    std::string last_address;
    bool has_others = false;
  };

  // The loop calls `on_progress` for each further address that is dialled, and `done` once, with the socket's
  // descriptor. The loop holds the dialer until then.
  static std::shared_ptr<Dialer> start(boost::asio::io_context& context, const Endpoint& endpoint,
                                       Duration stagger, std::function<void()> on_progress,
                                       std::function<void(Result<int>)> done,
                                       std::shared_ptr<Rotation> rotation = nullptr);
  virtual ~Dialer() = default;

  virtual bool is_looking_up() const = 0;
  // Closes its sockets, and calls nothing more. It doesn't wait for a lookup.
  virtual void cancel() = 0;
};

}  // namespace metalog::client
