// Opens connections to other nodes, on a thread of its own: a loop only ever sees finished ones.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <thread>
#include <variant>

#include "server/runtime/connection.h"
#include "server/runtime/endpoint.h"
#include "server/runtime/handshake.h"
#include "server/runtime/mailbox.h"

namespace metalog {

struct Dialed {
  std::unique_ptr<Connection> connection;
  wire::PeerWelcome welcome;
};

struct Dial {
  std::string endpoint;
  wire::PeerHello hello;
  Time not_before{};
  bool repeated = false;  // The last one failed.
  // Runs on the dialer's thread, within a minute of finding the host's addresses. A node that answers and
  // refuses is EPROTO.
  std::function<void(Result<Dialed>)> done;
};

class Dialer {
 public:
  // It may block, and is called from many threads at once.
  using Resolver = std::function<Result<std::vector<SocketAddress>>(const Endpoint&)>;

  // Without `tls`, connections are plain. With `own_host`, nodes there and on loopback are reached by their
  // Unix twins, if they have any.
  explicit Dialer(const TlsContext* tls, std::optional<std::string> own_host = {},
                  Resolver resolver = resolve);
  ~Dialer() { stop(); }

  // Any thread may call it.
  void dial(Dial dial) { mailbox_->post(std::move(dial)); }
  // Blocks, and takes the place of `done`.
  Result<Dialed> dial_and_wait(Dial request);
  // Dials in flight, and later ones, get no answer.
  void stop();

 private:
  class Attempt;
  using Addresses = Result<std::vector<SocketAddress>>;
  struct Name {
    std::optional<Addresses> addresses;
    Time fresh_until{};
    size_t first = 0;  // Which address is tried first. It moves past those that have failed.
  };
  struct Resolved {
    std::string endpoint;
    Addresses addresses;
  };
  struct Stop {};
  using Letters = Mailbox<std::variant<Dial, Resolved, Stop>>;

  void run();
  // Begins a look-up if one is due. It has no addresses until the first has ended.
  Name& name_of(const std::string& endpoint);
  std::optional<SocketAddress> twin_of(const std::string& endpoint) const;
  void remember(Resolved resolved);

  const TlsContext* tls_;
  const std::optional<std::string> own_host_;
  const Resolver resolve_;
  Workspace space_;
  // Shared with the look-ups, which can't be cancelled, and so may outlive this.
  const std::shared_ptr<Letters> mailbox_ = std::make_shared<Letters>();
  std::map<std::string, Name> names_;
  std::thread thread_;
};

}  // namespace metalog
