// Opens connections to other nodes, on a thread of its own: a loop only ever sees finished ones.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <thread>
#include <variant>

#include "runtime/connection.h"
#include "runtime/endpoint.h"
#include "runtime/handshake.h"
#include "runtime/mailbox.h"
#include "runtime/workers.h"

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
  // Runs on the dialer's thread, within a minute. A node that answers and refuses is EPROTO.
  std::function<void(Result<Dialed>)> done;
};

// How loopback endpoints are reached. A node that has no Unix twin is reached by TCP all the same.
enum class LocalTransport : uint8_t { kTcp, kUnix };

class Dialer {
 public:
  // Without `tls`, connections are plain.
  explicit Dialer(const TlsContext* tls, LocalTransport local = LocalTransport::kTcp);
  ~Dialer() { stop(); }

  // Any thread may call it.
  void dial(Dial dial) { mailbox_.post(std::move(dial)); }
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
  };
  struct Resolved {
    std::string endpoint;
    Addresses addresses;
  };
  struct Stop {};

  void run();
  // Null while the first look-up is under way.
  const Addresses* addresses_of(const std::string& endpoint, Time now);
  Addresses look_up(const Endpoint& endpoint) const;
  void remember(Resolved resolved);

  const TlsContext* tls_;
  const LocalTransport local_;
  Workspace space_;
  Mailbox<std::variant<Dial, Resolved, Stop>> mailbox_;
  std::map<std::string, Name> names_;
  Workers resolvers_;
  std::thread thread_;
};

}  // namespace metalog
