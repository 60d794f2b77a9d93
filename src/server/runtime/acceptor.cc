#include "server/runtime/acceptor.h"

#include <openssl/crypto.h>
#include <poll.h>

#include <algorithm>
#include <array>

#include "common/base/fair_share.h"
#include "server/runtime/socket.h"

namespace metalog {
namespace {

constexpr Duration kVisitTimeout = 10s;
// Clients try another engine after twice this.
constexpr Duration kLongWaitForHandshake = 500ms;
constexpr uint64_t kMaxVisitors = 16'384;
// They have shown no token, and HTTP's callers and the node's own files have no way to make them give way.
constexpr uint64_t kFilesForEachVisitor = 4;
// A handshake holds some 50 KiB.
constexpr size_t kMaxTlsVisitors = 4096;
// A tenant may have this many connections for each place that is still free.
constexpr uint64_t kConnectionsForAFreePlace = 16;
constexpr int kLeastConnectionsToGiveWay = 3;
constexpr size_t kMaxHelloBytes = 2 * kMaxTokenBytes;
constexpr uint64_t kReservedFiles = 512;

// Fails unless the message begins with this magic word and version.
Status check_greeting(const Message& hello, uint32_t magic, uint16_t version) {
  Bytes body = hello.body;
  wire::Greeting greeting;
  if (!take(body, greeting) || greeting.magic != magic) return Failure{"this is a Metalog node's port"};
  if (greeting.version == version) return {};
  return Failure{text("this node speaks version ", version, " of the protocol, not ", greeting.version)};
}

bool is_password(Bytes given, Bytes password) {
  return !password.empty() && given.size() == password.size() &&
         CRYPTO_memcmp(given.data(), password.data(), password.size()) == 0;
}

bool is_node(Role role) { return role >= Role::kSequencer && role <= Role::kRelay; }

}  // namespace

uint64_t files_for_clients() {
  const uint64_t limit = raise_file_limit();
  return limit - std::min(kReservedFiles, limit / 4);
}

// The poller's keys: the listeners' indexes, then the mailbox, then the visitors.
Acceptor::Acceptor(AcceptorOptions options, std::vector<Fd> listeners)
    : options_(std::move(options)),
      listeners_(std::move(listeners)),
      client_files_(files_for_clients()),
      seen_empty_at_(listeners_.size(), monotonic_now()),
      next_key_(listeners_.size() + 1),
      thread_([this] { run(); }) {}

Acceptor::~Acceptor() {
  orders_.post(Order::kStop);
  thread_.join();
}

void Acceptor::run() {
  name_this_thread("acceptor");
  CHECK(space_.poller.watch(orders_.fd(), listeners_.size()));
  set_listening(true);
  while (std::ranges::count(orders_.take(), Order::kStop) == 0) {
    const Time oldest = visitors_.empty() ? kNever : visitors_.begin()->second.deadline;
    const Time began = monotonic_now();
    for (size_t i = 0; i < listeners_.size(); ++i) {
      if (!is_readable(listeners_[i].get())) seen_empty_at_[i] = began;
    }
    const auto events =
        space_.poller.wait(awaiting_handshake_.empty() ? std::min(oldest, listen_again_at_) : began);
    const Time now = monotonic_now();
    for (const epoll_event& event : events) {
      const uint64_t key = event.data.u64;
      if (key < listeners_.size()) accept_from(key, now);
      const auto found = visitors_.find(key);
      if (found != visitors_.end() && !attend(found->second, key)) forget(key);
    }
    while (!visitors_.empty() && visitors_.begin()->second.deadline <= now) forget(visitors_.begin()->first);
    if (!awaiting_handshake_.empty()) begin_next_handshake(now);
    while (tls_visitors_.size() > kMaxTlsVisitors) forget(*tls_visitors_.begin());
    if (now >= listen_again_at_) set_listening(true);
  }
}

void Acceptor::set_listening(bool listening) {
  listen_again_at_ = listening ? kNever : monotonic_now() + 20ms;
  for (size_t i = 0; i < listeners_.size(); ++i) {
    CHECK(space_.poller.watch(listeners_[i].get(), i, listening ? EPOLLIN : 0U));
  }
}

void Acceptor::accept_from(size_t listener, Time now) {
  for (int left = 256; left > 0; --left) {
    Fd socket(accept4(listeners_[listener].get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno != EMFILE && errno != ENFILE && errno != ENOBUFS && errno != ENOMEM) return;
      warn(system_failure("can't accept a connection").message);
      // Those who say nothing make room first. Without any, the listener would stay readable and spin.
      if (visitors_.empty()) return set_listening(false);
      return forget(visitors_.begin()->first);
    }
    // Nor may they take all the files that are reserved.
    const bool is_reserved = static_cast<uint64_t>(socket.get()) >= client_files_;
    if (visitors_.size() > std::min(kMaxVisitors, client_files_ / kFilesForEachVisitor) ||
        (is_reserved && visitors_.size() > kReservedFiles / 4)) {
      forget(visitors_.begin()->first);
    }
    const uint64_t key = next_key_++;
    Visitor& visitor = visitors_[key] = {std::make_unique<Connection>(std::move(socket)), now + kVisitTimeout,
                                         seen_empty_at_[listener]};
    if (!attend(visitor, key)) forget(key);
  }
}

void Acceptor::forget(uint64_t key) {
  visitors_.erase(key);
  awaiting_handshake_.erase(key);
  tls_visitors_.erase(key);
}

// Only one begins in each turn, so those that have begun are finished first. When a crowd has come at once,
// the oldest are about to give up, and the work for them would be lost. So the newest go first then.
void Acceptor::begin_next_handshake(Time now) {
  const uint64_t oldest = *awaiting_handshake_.begin();
  const bool crowded = now > visitors_.at(oldest).deadline - kVisitTimeout + kLongWaitForHandshake;
  const uint64_t key = crowded ? *awaiting_handshake_.rbegin() : oldest;
  awaiting_handshake_.erase(key);
  if (!begin_handshake(visitors_.at(key), key)) forget(key);
}

bool Acceptor::begin_handshake(Visitor& visitor, uint64_t key) {
  visitor.connection->secure(options_.security->tls.accept());
  tls_visitors_.insert(key);
  return attend(visitor, key);
}

bool Acceptor::attend(Visitor& visitor, uint64_t key) {
  Connection& connection = *visitor.connection;
  if (awaiting_handshake_.contains(key)) return false;  // It has hung up.
  if (visitor.speaks == Visitor::Speaks::kUnknown && !sniff(visitor)) return false;
  if (visitor.speaks == Visitor::Speaks::kUnknown) return connection.watch(space_, key).ok();
  if (visitor.speaks == Visitor::Speaks::kTls && connection.tls() == nullptr) {
    awaiting_handshake_.insert(key);
    connection.unwatch(space_);
    return space_.poller.watch(connection.socket().get(), key, EPOLLRDHUP).ok();
  }
  std::optional<std::pair<uint8_t, std::string>> first;
  Status status = connection.receive(space_, kMaxHelloBytes, [&](const Message& message) {
    if (!visitor.refused) first.emplace(message.type, message.body);
    return visitor.refused;
  });
  if (status) status = connection.flush(space_);
  if (!status) {
    if (status.failure().error_number == EPROTO) {
      warn(text(far_end(connection.socket()).host, ": ", status.failure().message));
    }
    return false;
  }
  if (first) {
    const Message hello{first->first, first->second};
    if (!(hello.type == wire::PeerHello::kType ? admit_peer(visitor, hello) : admit_client(visitor, hello))) {
      return false;
    }
  } else if (connection.unread_bytes() > kMaxHelloBytes) {
    if (visitor.refused) return false;
    if (!refuse_client(visitor, wire::ErrorCode::kTooLarge, "the first message is too large")) return false;
  }
  return connection.watch(space_, key).ok();
}

// TLS begins 16 03 0x. Read as a message's size, that is far more than any hello has.
bool Acceptor::sniff(Visitor& visitor) {
  std::array<char, 3> start{};
  const int socket = visitor.connection->socket().get();
  const ssize_t count = recv(socket, start.data(), start.size(), MSG_PEEK);
  if (count < 0) return errno == EAGAIN;
  if (count == 0) return false;
  // Peeked bytes stay readable, so waiting for more would spin. A start that fits TLS so far counts as TLS.
  visitor.speaks = Visitor::Speaks::kPlain;
  if (start[0] != 0x16 || (count > 1 && start[1] != 0x03) || (count > 2 && start[2] == 0)) return true;
  if (options_.security == nullptr) {
    warn(text(far_end(visitor.connection->socket()).host, " wants TLS, but this node has no secret"));
    return false;
  }
  visitor.speaks = Visitor::Speaks::kTls;
  return true;
}

bool Acceptor::admit_peer(Visitor& visitor, const Message& message) {
  const TlsChannel* tls = visitor.connection->tls();
  if (options_.security != nullptr && (tls == nullptr || !tls->with_node())) {
    return refuse_peer(visitor, "this node talks only to nodes that have the cluster's secret");
  }
  const Status known = check_greeting(message, wire::kPeerMagic, wire::kPeerVersion);
  if (!known) return refuse_peer(visitor, known.failure().message);
  const std::optional<wire::PeerHello> hello = message.as<wire::PeerHello>();
  if (!hello) return refuse_peer(visitor, "the hello is malformed");
  if (hello->to == Address{}) {
    return dismiss(visitor, wire::PeerWelcome{.cluster = options_.cluster, .seeds = options_.seeds->get()});
  }
  const Member& self = options_.self;
  if (hello->cluster != options_.cluster) return refuse_peer(visitor, "this node belongs to another cluster");
  if (with_loop(hello->to, 0) != self.address() || loop_of(hello->to) >= self.loops) {
    return refuse_peer(
        visitor, text("this is ", self.name, ", with ", int{self.loops}, " loops, and not ", hello->to));
  }
  if (!is_node(role_of(hello->from))) return refuse_peer(visitor, "the hello isn't a node's");
  tune_for_node(visitor.connection->socket());
  visitor.connection->unwatch(space_);
  options_.on_peer({std::move(visitor.connection), *hello});
  return false;
}

bool Acceptor::admit_client(Visitor& visitor, const Message& message) {
  using enum wire::ErrorCode;
  const Fd& socket = visitor.connection->socket();
  const Status known = check_greeting(message, wire::kClientMagic, wire::kClientVersion);
  const std::optional<wire::Hello> hello = message.as<wire::Hello>();
  if (message.type == wire::Hello::kType && !known)
    return refuse_client(visitor, kInvalid, known.failure().message);
  if (!hello) return refuse_client(visitor, kInvalid, "a connection must begin with a hello");
  if (options_.self.role != Role::kEngine) {
    return refuse_client(visitor, kInvalid, "this node isn't an engine, and serves no clients");
  }
  if (is_password(hello->token, options_.dispatchers_password))
    return let_in(visitor, nullptr, std::make_shared<TenantId>(kDispatcherTenant));
  std::shared_ptr<const Grant> grant;
  if (options_.security != nullptr) {
    if (visitor.connection->tls() == nullptr && !stays_on_machine(socket)) {
      return refuse_client(visitor, kUnauthenticated,
                           "from another machine, connect with TLS: tls://host:port");
    }
    Result<Rights> granted = check_token(options_.security->secrets(), hello->token, unix_time_ms());
    if (!granted) return refuse_client(visitor, kUnauthenticated, granted.failure().message);
    grant = share_grant(hello->token, std::move(*granted));
  }
  std::shared_ptr<const TenantId> tenant = share_tenant(grant ? grant->tenant : TenantId());
  const uint64_t places = free_places(socket);
  if (places == 0) {
    if (grant && tenant.use_count() == 1) make_room();
    return refuse_client(visitor, kOverloaded,
                         text("the engine has as many clients as its limit of open files (",
                              raise_file_limit(), ") or engine.memory allows"));
  }
  if (grant && !leaves_enough(tenant.use_count() - 1, places - 1, all_places(), kConnectionsForAFreePlace)) {
    return refuse_client(visitor, kOverloaded,
                         "this token's tenant has its part of the engine's connections");
  }
  return let_in(visitor, std::move(grant), std::move(tenant));
}

bool Acceptor::let_in(Visitor& visitor, std::shared_ptr<const Grant> grant,
                      std::shared_ptr<const TenantId> tenant) {
  tune_for_client(visitor.connection->socket());
  visitor.connection->unwatch(space_);
  options_.on_client(
      {std::move(visitor.connection), std::move(grant), visitor.arrived_after, std::move(tenant)});
  return false;
}

std::shared_ptr<const Grant> Acceptor::share_grant(Bytes token, Rights rights) {
  if (grants_.size() >= prune_grants_at_) {
    const auto is_unused = [](const auto& entry) { return entry.second.expired(); };
    std::erase_if(grants_, is_unused);
    std::erase_if(tenants_, is_unused);
    prune_grants_at_ = 2 * grants_.size() + 64;
  }
  auto& [spelling, known] = *grants_.try_emplace(normal_form(token)).first;
  std::shared_ptr<const Grant> grant = known.lock();
  if (!grant) {
    known = grant = std::make_shared<const Grant>(
        Grant{*options_.security, tenant_of(token), spelling, std::move(rights)});
  }
  return grant;
}

std::shared_ptr<const TenantId> Acceptor::share_tenant(TenantId id) {
  std::shared_ptr<const TenantId> tenant = tenants_[id].lock();
  if (!tenant) tenants_[id] = tenant = std::make_shared<const TenantId>(id);
  return tenant;
}

// Enough tenants fill an engine though each keeps to its share. So the largest gives way to one that has no
// connection at all, whose next try finds the place free.
void Acceptor::make_room() const {
  const auto connections_of = [](const auto& entry) { return entry.second.use_count(); };
  const auto largest = std::ranges::max_element(tenants_, {}, connections_of);
  if (connections_of(*largest) >= kLeastConnectionsToGiveWay) options_.on_crowded(largest->first);
}

// A new descriptor is the lowest that is free, so its number says how many are in use. Those of visitors
// don't count: they have shown no token, and are closed to make room.
uint64_t Acceptor::free_places(const Fd& newest) const {
  const auto in_use = static_cast<uint64_t>(newest.get());
  const uint64_t taken = in_use - std::min<uint64_t>(in_use, visitors_.size() - 1);
  return all_places() - std::min(all_places(), taken);
}

bool Acceptor::refuse_peer(Visitor& visitor, const std::string& reason) {
  warn(text("refused a node at ", far_end(visitor.connection->socket()).host, ": ", reason));
  return dismiss(visitor, wire::PeerRefusal{reason});
}

bool Acceptor::refuse_client(Visitor& visitor, wire::ErrorCode code, const std::string& reason) {
  warn(text("refused a client at ", far_end(visitor.connection->socket()).host, ": ", reason));
  return dismiss(visitor,
                 wire::Error{.code = code, .retry = code == wire::ErrorCode::kOverloaded, .message = reason});
}

template <class T>
bool Acceptor::dismiss(Visitor& visitor, const T& answer) {
  Connection& connection = *visitor.connection;
  visitor.refused = true;
  if (!connection.send_one(space_, answer)) return false;
  if (connection.backlog_bytes() == 0) shutdown(connection.socket().get(), SHUT_WR);
  return true;
}

void Acceptor::warn(const std::string& line) {
  if (log_limiter_.allows(monotonic_now())) log_line(Severity::kWarning, options_.self.name, line);
}

}  // namespace metalog
