#include "server/runtime/dialer.h"

#include <algorithm>
#include <future>
#include <set>

#include "common/base/awake_clock.h"
#include "server/runtime/socket.h"

namespace metalog {
namespace {

// TCP would wait a whole second to repeat a lost SYN. So a fresh socket joins the earlier ones this often,
// and the first to connect wins: a healed partition is noticed at once, and a long round trip still works.
constexpr Duration kRedialInterval = 100ms;
constexpr Duration kConnectTimeout = 1s;
constexpr Duration kHandshakeTimeout = 3s;
// When hundreds of nodes dial one at once, starting again would only put this dial at the back of the queue.
constexpr Duration kRepeatedHandshakeTimeout = 30s;
constexpr Duration kNameLifetime = 2s;

using Outcome = std::optional<Result<Dialed>>;

}  // namespace

// One dial: finding the address, connecting, TLS and the hello. Its sockets' events carry their descriptors.
// Its times are by an AwakeClock.
class Dialer::Attempt {
 public:
  Attempt(Dialer& dialer, Dial dial, Time now)
      : dialer_(dialer),
        dial_(std::move(dial)),
        next_socket_at_(now + std::max(dial_.not_before - monotonic_now(), Duration::zero())) {}

  // Returns false once it has given its answer.
  bool advance(const std::set<int>& ready, Time now) {
    Outcome outcome;
    if (targets_.empty()) outcome = find_targets(now);
    if (connection_) {
      if (ready.contains(connection_->socket().get())) outcome = greet();
    } else if (!targets_.empty()) {
      outcome = connect(ready, now);
    }
    if (!outcome && now >= deadline_) outcome = Failure{"no answer in time", ETIMEDOUT};
    if (!outcome) return true;
    // The next dial begins after the address that failed, which may well accept again and say nothing again.
    if (!*outcome && last_tried_) name_->first = *last_tried_ + 1;
    dial_.done(std::move(*outcome));
    return false;
  }

  Time due() const { return connection_ ? deadline_ : std::min(deadline_, next_socket_at_); }

 private:
  struct Target {
    SocketAddress address;
    std::optional<size_t> index;  // Among the name's addresses. A Unix twin has none.
    bool refused = false;
  };
  struct Connecting {
    Fd socket;
    Target* target = nullptr;
  };

  // The time to connect counts from when the addresses are known: a slow name server isn't a dead node.
  Outcome find_targets(Time now) {
    if (name_ == nullptr && now < next_socket_at_) return std::nullopt;
    if (name_ == nullptr) name_ = &dialer_.name_of(dial_.endpoint);
    next_socket_at_ = kNever;  // The end of the look-up wakes the dialer.
    if (!name_->addresses) return std::nullopt;
    const Addresses& addresses = *name_->addresses;
    if (!addresses) return addresses.failure();
    if (const auto twin = dialer_.twin_of(dial_.endpoint)) targets_.push_back({*twin});
    for (size_t i = 0; i < addresses->size(); ++i) {
      const size_t index = (name_->first + i) % addresses->size();
      targets_.push_back({(*addresses)[index], index});
    }
    next_socket_at_ = now;
    deadline_ = now + kConnectTimeout;
    return std::nullopt;
  }

  Outcome connect(const std::set<int>& ready, Time now) {
    for (auto& [socket, target] : sockets_) {
      if (!ready.contains(socket.get())) continue;
      const Status connected = connect_outcome(socket);
      if (connected) return begin_greeting(std::move(socket), *target, now);
      socket = Fd();
      note_refusal(*target, connected.failure(), now);
    }
    while (now >= next_socket_at_) {
      if (std::ranges::all_of(targets_, &Target::refused)) return last_refusal_;
      Target& target = targets_[tries_++ % targets_.size()];
      if (!target.refused) add_socket(target, now);
    }
    return std::nullopt;
  }

  void add_socket(Target& target, Time now) {
    next_socket_at_ = now + kRedialInterval;
    if (target.index) last_tried_ = target.index;
    Result<Fd> socket = start_connecting(target.address);
    if (!socket) return note_refusal(target, socket.failure(), now);
    const Status watched = dialer_.space_.poller.watch(socket->get(), socket->get(), EPOLLOUT);
    if (!watched) return note_refusal(target, watched.failure(), now);
    sockets_.push_back({std::move(*socket), &target});
  }

  // The host's next address, if it has one, is tried at once.
  void note_refusal(Target& target, const Failure& failure, Time now) {
    last_refusal_ = failure;
    target.refused = true;
    next_socket_at_ = now;
  }

  Outcome begin_greeting(Fd socket, const Target& target, Time now) {
    last_tried_ = target.index;
    tune_for_node(socket);
    connection_ = std::make_unique<Connection>(std::move(socket));
    if (dialer_.tls_ != nullptr) connection_->secure(dialer_.tls_->dial_node());
    sockets_.clear();
    deadline_ = now + (dial_.repeated ? kRepeatedHandshakeTimeout : kHandshakeTimeout);
    return greet();
  }

  Outcome greet() {
    Workspace& space = dialer_.space_;
    Outcome answer;
    Status status = connection_->receive(space, 64 * kKiB, [&](const Message& message) {
      answer = judge(message);
      return false;
    });
    if (answer && *answer) {
      connection_->unwatch(space);
      (*answer)->connection = std::move(connection_);
    }
    if (answer) return answer;
    if (status) status = connection_->flush(space);
    const TlsChannel* tls = connection_->tls();
    if (status && !greeted_ && (tls == nullptr || tls->with_node())) {
      greeted_ = true;
      status = connection_->send_one(space, dial_.hello);
    }
    if (status) status = connection_->watch(space, connection_->socket().get());
    if (status) return std::nullopt;
    if (status.failure().error_number != EPROTO) return status.failure();
    return Failure{status.failure().message + " (do both nodes have the same secret, and the same release?)",
                   EPROTO};
  }

  Result<Dialed> judge(const Message& answer) const {
    if (const auto refusal = answer.as<wire::PeerRefusal>())
      return Failure{"refused: " + refusal->reason, EPROTO};
    std::optional<wire::PeerWelcome> welcome = answer.as<wire::PeerWelcome>();
    if (!welcome || !greeted_) return Failure{"the answer isn't a Metalog node's", EPROTO};
    return Dialed{.welcome = std::move(*welcome)};
  }

  Dialer& dialer_;
  const Dial dial_;
  Time next_socket_at_;
  Time deadline_ = kNever;
  Name* name_ = nullptr;
  std::vector<Target> targets_;  // Fixed once it is filled.
  std::vector<Connecting> sockets_;
  std::optional<size_t> last_tried_;
  size_t tries_ = 0;
  Failure last_refusal_;
  std::unique_ptr<Connection> connection_;
  bool greeted_ = false;
};

Dialer::Dialer(const TlsContext* tls, std::optional<std::string> own_host, Resolver resolver)
    : tls_(tls), own_host_(std::move(own_host)), resolve_(std::move(resolver)), thread_([this] { run(); }) {}

Result<Dialed> Dialer::dial_and_wait(Dial request) {
  const auto outcome = std::make_shared<std::promise<Result<Dialed>>>();
  std::future<Result<Dialed>> answer = outcome->get_future();
  request.done = [outcome](Result<Dialed> dialed) { outcome->set_value(std::move(dialed)); };
  dial(std::move(request));
  return answer.get();
}

void Dialer::stop() {
  if (!thread_.joinable()) return;
  mailbox_->post(Stop{});
  thread_.join();
}

void Dialer::run() {
  name_this_thread("dialer");
  CHECK(space_.poller.watch(mailbox_->fd(), mailbox_->fd()));
  std::vector<std::unique_ptr<Attempt>> attempts;
  // A dial that this process has slept through has had no chance.
  AwakeClock clock(monotonic_now());
  for (Time due = kNever;;) {
    std::set<int> ready;
    for (const epoll_event& event : space_.poller.wait(due)) ready.insert(static_cast<int>(event.data.u64));
    clock.advance(monotonic_now());
    const Time now = clock.now();
    for (auto& letter : mailbox_->take()) {
      if (auto* dial = std::get_if<Dial>(&letter)) {
        attempts.push_back(std::make_unique<Attempt>(*this, std::move(*dial), now));
      } else if (auto* resolved = std::get_if<Resolved>(&letter)) {
        remember(std::move(*resolved));
      } else {
        return;
      }
    }
    std::erase_if(attempts, [&](const auto& attempt) { return !attempt->advance(ready, now); });
    due = kNever;
    for (const auto& attempt : attempts) due = std::min(due, attempt->due());
    if (due != kNever) due = clock.wake_for(due);
  }
}

Dialer::Name& Dialer::name_of(const std::string& endpoint) {
  Name& name = names_[endpoint];
  if (monotonic_now() < name.fresh_until) return name;
  name.fresh_until = kNever;
  const Result<Endpoint> parsed = Endpoint::parse(endpoint);
  if (!parsed) {
    name.addresses = parsed.failure();
  } else if (is_ip_address(parsed->host)) {
    name.addresses = resolve_(*parsed);
  } else {
    // In a pool of threads, a few slow names would hold up all others. A name has one look-up at a time.
    start_background_thread("resolver", [mailbox = mailbox_, resolve = resolve_, endpoint, host = *parsed] {
      mailbox->post(Resolved{endpoint, resolve(host)});
    });
  }
  return name;
}

std::optional<SocketAddress> Dialer::twin_of(const std::string& endpoint) const {
  const Result<Endpoint> parsed = Endpoint::parse(endpoint);
  if (!own_host_ || !parsed) return std::nullopt;
  if (!is_loopback(parsed->host) && parsed->host != own_host_) return std::nullopt;
  return SocketAddress::of_path(unix_twin_of(*parsed));
}

void Dialer::remember(Resolved resolved) {
  Name& name = names_[resolved.endpoint];
  name.fresh_until = monotonic_now() + kNameLifetime;
  // The cluster outlives an outage of the name service.
  const bool had_addresses = name.addresses && *name.addresses;
  if (resolved.addresses || !had_addresses) name.addresses = std::move(resolved.addresses);
}

}  // namespace metalog
