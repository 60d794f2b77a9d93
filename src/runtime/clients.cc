#include "runtime/clients.h"

#include <algorithm>

namespace metalog {
namespace {

// Small enough that one client can't fill a turn.
constexpr size_t kReadBytes = 256 * kKiB;
// The same for tiny requests: a read takes about this many, judging by the sizes in the last one.
constexpr size_t kReadRequests = 1024;
constexpr size_t kLeastReadBytes = 32 * kKiB;
// Past this, a client's requests stay in its socket until it has taken its answers.
constexpr size_t kMaxBacklogBytes = 4 * kMiB;
constexpr size_t kMaxHeldBytes = 256 * kMiB;

bool is_request(const Message& message) { return message.type > wire::Welcome::kType && message.type < 32; }

}  // namespace

void Clients::on_arrival(ClientArrival arrival, Actor& actor) {
  const Address address = make_address(Role::kClient, ++arrivals_);
  Client& client = clients_[address] = {std::move(arrival.connection), std::move(arrival.rights)};
  env_.send(address, wire::Welcome{.cluster = env_.cluster});
  // Requests may have come in with the hello.
  receive(address, client, actor);
}

void Clients::on_event(const epoll_event& event, Actor& actor) {
  const Address address{event.data.u64};
  const auto found = clients_.find(address);
  if (found == clients_.end()) return;
  Client& client = found->second;
  const Status flushed = (event.events & EPOLLOUT) != 0 ? client.connection->flush(space_) : Status();
  if (!flushed || event.events == EPOLLOUT) return settle(address, client, flushed);
  receive(address, client, actor);
}

void Clients::receive(Address from, Client& client, Actor& actor) {
  const uint64_t now_ms = client.rights ? env_.wall_clock_ms() : 0;
  bool sound = true;
  const uint64_t requests_before = requests_;
  size_t request_bytes = 0;
  const size_t limit_bytes =
      std::clamp(kReadRequests * client.usual_request_bytes, kLeastReadBytes, kReadBytes);
  const Status status = client.connection->receive(space_, limit_bytes, [&](const Message& request) {
    sound = is_request(request);
    if (!sound) return false;
    ++requests_;
    request_bytes += request.body.size();
    if (!client.rights || permits(from, *client.rights, request, now_ms)) actor.receive(from, request);
    return true;
  });
  const uint64_t count = requests_ - requests_before;
  // A few requests say little about the next ones.
  client.usual_request_bytes = count < kReadRequests / 4 ? kReadBytes : request_bytes / count;
  settle(from, client, sound ? status : Failure{"a message isn't a request", EBADMSG});
}

bool Clients::permits(Address from, const Rights& rights, const Message& request, uint64_t now_ms) {
  const bool expired = rights.expired(now_ms);
  const std::optional<std::string> reason = expired ? "the token has expired" : refusal(rights, request);
  if (!reason) return true;
  ++denied_;
  // Every request begins with its number.
  env_.send(from,
            wire::Error{.request = request.body.size() >= 8 ? load<uint64_t>(request.body.data()) : 0,
                        .code = expired ? wire::ErrorCode::kUnauthenticated : wire::ErrorCode::kForbidden,
                        .message = *reason});
  return false;
}

void Clients::send(Address to, Bytes messages) {
  const auto found = clients_.find(to);
  if (found != clients_.end()) settle(to, found->second, found->second.connection->send(space_, messages));
}

void Clients::settle(Address address, Client& client, Status status) {
  Connection& connection = *client.connection;
  if (status) {
    status = connection.watch(space_, static_cast<uint64_t>(address),
                              connection.backlog_bytes() <= kMaxBacklogBytes);
  }
  held_bytes_ -= client.held_bytes;
  if (status) {
    client.held_bytes = connection.backlog_bytes() + connection.unread_bytes();
    held_bytes_ += client.held_bytes;
    return;
  }
  env_.log(Severity::kDebug, text("lost the client ", address, ": ", status.failure().message));
  lost_.push_back(address);
  clients_.erase(address);
}

void Clients::shed() {
  while (held_bytes_ > kMaxHeldBytes) {
    const auto largest = std::max_element(clients_.begin(), clients_.end(), [](const auto& a, const auto& b) {
      return a.second.held_bytes < b.second.held_bytes;
    });
    ++shed_;
    settle(largest->first, largest->second, Failure{"it held the most memory", ENOBUFS});
  }
}

size_t Clients::backlog_bytes(Address client) const {
  const auto found = clients_.find(client);
  return found == clients_.end() ? 0 : found->second.connection->backlog_bytes();
}

void Clients::describe(Health& health) const {
  health.gauge("client_connections", "Clients that are connected.", clients_.size());
  health.gauge("client_buffered_bytes", "Answers not yet taken, and requests not yet whole.", held_bytes_);
  health.counter("client_messages_total", "Requests received from clients.", requests_);
  health.counter("client_denied_total", "Requests that the client's token didn't allow.", denied_);
  health.counter("client_evictions_total", "Clients closed for holding too much memory.", shed_);
}

}  // namespace metalog
