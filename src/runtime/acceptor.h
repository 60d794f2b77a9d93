// Takes a node's incoming connections, on a thread of its own: TLS, the first message, and who may come in.
// A loop only ever sees connections that have passed.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <thread>

#include "runtime/connection.h"
#include "runtime/handshake.h"
#include "runtime/logging.h"
#include "runtime/mailbox.h"
#include "security/token.h"
#include "wire/client.h"

namespace metalog {

// Whoever takes one of these sends the welcome.
struct PeerArrival {
  std::unique_ptr<Connection> connection;
  wire::PeerHello hello;
};

struct ClientArrival {
  std::unique_ptr<Connection> connection;
  std::unique_ptr<Rights> rights;  // Null if it may do anything, for ever.
};

// What a node with the cluster's secret asks of those who connect.
struct Security {
  Security(const Secret& cluster_secret, const std::vector<std::string>& hosts)
      : secret(cluster_secret), identity(make_server_identity(secret, hosts)), tls(secret, identity) {}

  const Secret secret;
  const ServerIdentity identity;
  const TlsContext tls;
};

struct AcceptorOptions {
  ClusterId cluster{};
  Member self;
  std::vector<Member> seeds;
  const Security* security = nullptr;  // Null lets everyone in, without TLS.
  // These run on the acceptor's thread.
  std::function<void(PeerArrival)> on_peer;
  std::function<void(ClientArrival)> on_client;
};

class Acceptor {
 public:
  Acceptor(AcceptorOptions options, std::vector<Fd> listeners);
  ~Acceptor();

 private:
  struct Visitor {
    std::unique_ptr<Connection> connection;
    Time deadline;
    bool sniffed = false;  // It is known whether it speaks TLS.
    bool refused = false;  // Closing at once could destroy the answer, so it gets to hang up first.
  };

  void run();
  void set_listening(bool listening);
  void accept_from(const Fd& listener, Time now);
  // These return false once the acceptor is done with the visitor.
  bool attend(Visitor& visitor, uint64_t key);
  bool sniff(Visitor& visitor);
  bool admit_peer(Visitor& visitor, const Message& hello);
  bool admit_client(Visitor& visitor, const Message& hello);
  bool refuse_peer(Visitor& visitor, const std::string& reason);
  bool refuse_client(Visitor& visitor, wire::ErrorCode code, const std::string& reason);
  template <class T>
  bool dismiss(Visitor& visitor, const T& answer);
  void warn(const std::string& line);

  const AcceptorOptions options_;
  const std::vector<Fd> listeners_;
  const uint64_t file_limit_;
  Workspace space_;
  Mailbox<bool> stop_;
  std::map<uint64_t, Visitor> visitors_;  // By order of arrival, so also by deadline.
  uint64_t next_key_;
  Time listen_again_at_ = kNever;
  LogLimiter log_limiter_;
  std::thread thread_;
};

}  // namespace metalog
