// Takes a node's incoming connections, on a thread of its own: TLS, the first message, and who may come in.
// A loop only ever sees connections that have passed.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <thread>

#include "common/security/security.h"
#include "common/wire/client.h"
#include "server/runtime/connection.h"
#include "server/runtime/handshake.h"
#include "server/runtime/logging.h"
#include "server/runtime/mailbox.h"
#include "server/runtime/seeds.h"

namespace metalog {

// Whoever takes one of these sends the welcome.
struct PeerArrival {
  std::unique_ptr<Connection> connection;
  wire::PeerHello hello;
};

// A token that has passed, shared by all connections that have shown it.
struct Grant {
  const Security& security;
  TenantId tenant{};
  std::string token;
  Rights rights;
};

struct ClientArrival {
  std::unique_ptr<Connection> connection;
  std::shared_ptr<const Grant> grant;      // Null if it needs no token.
  Time arrived_after{};                    // When its listener was last seen empty.
  std::shared_ptr<const TenantId> tenant;  // Keep it as long as the connection, since the copies are counted.
};

struct AcceptorOptions {
  ClusterId cluster{};
  Member self;
  const Seeds* seeds = nullptr;
  const Security* security = nullptr;  // Null lets everyone in, without TLS.
  // These run on the acceptor's thread.
  std::function<void(PeerArrival)> on_peer;
  std::function<void(ClientArrival)> on_client;
  uint64_t max_clients = UINT32_MAX;   // The limit on open files bounds them too.
  std::string dispatchers_password{};  // This process's dispatcher shows it in place of a token.
  // Asks that a connection of this tenant be closed. It runs on the acceptor's thread too.
  std::function<void(TenantId)> on_crowded = [](TenantId /*largest*/) {};
};

// Clients may use only descriptors below this. The node needs the rest to reach other nodes, and to answer
// health checks.
uint64_t files_for_clients();

class Acceptor {
 public:
  Acceptor(AcceptorOptions options, std::vector<Fd> listeners);
  ~Acceptor();

  // A new client's first appends are dated by the last look at the listeners. Any thread may ask for one.
  void look() { orders_.post(Order::kLook); }

 private:
  enum class Order { kLook, kStop };
  struct Visitor {
    std::unique_ptr<Connection> connection;
    Time deadline;
    Time arrived_after;
    enum class Speaks : uint8_t { kUnknown, kPlain, kTls } speaks{};
    bool refused = false;  // Closing at once could destroy the answer, so it gets to hang up first.
  };

  void run();
  void set_listening(bool listening);
  void accept_from(size_t listener, Time now);
  void begin_next_handshake(Time now);
  // These return false once the acceptor is done with the visitor.
  bool attend(Visitor& visitor, uint64_t key);
  bool sniff(Visitor& visitor);
  bool begin_handshake(Visitor& visitor, uint64_t key);
  bool admit_peer(Visitor& visitor, const Message& hello);
  bool admit_client(Visitor& visitor, const Message& hello);
  bool let_in(Visitor& visitor, std::shared_ptr<const Grant> grant, std::shared_ptr<const TenantId> tenant);
  bool refuse_peer(Visitor& visitor, const std::string& reason);
  bool refuse_client(Visitor& visitor, wire::ErrorCode code, const std::string& reason);
  template <class T>
  bool dismiss(Visitor& visitor, const T& answer);
  std::shared_ptr<const Grant> share_grant(Bytes token, Rights rights);
  std::shared_ptr<const TenantId> share_tenant(TenantId id);
  void make_room() const;
  uint64_t all_places() const { return std::min(client_files_, options_.max_clients); }
  uint64_t free_places(const Fd& newest) const;
  void forget(uint64_t key);
  void warn(const std::string& line);

  const AcceptorOptions options_;
  const std::vector<Fd> listeners_;
  const uint64_t client_files_;
  Workspace space_;
  Mailbox<Order> orders_;
  std::map<uint64_t, Visitor> visitors_;  // By order of arrival, so also by deadline.
  std::set<uint64_t> awaiting_handshake_;
  std::set<uint64_t> tls_visitors_;                           // Their handshakes have begun.
  std::map<std::string, std::weak_ptr<const Grant>> grants_;  // By token.
  std::map<TenantId, std::weak_ptr<const TenantId>> tenants_;
  size_t prune_grants_at_ = 0;
  std::vector<Time> seen_empty_at_;  // By listener.
  uint64_t next_key_;
  Time listen_again_at_ = kNever;
  LogLimiter log_limiter_;
  std::thread thread_;
};

}  // namespace metalog
