#include "server/node/probe.h"

#include <poll.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>

#include "server/runtime/socket.h"

namespace metalog {
namespace {

bool wait_for(const Fd& socket, short events, Time deadline) {
  pollfd watched{.fd = socket.get(), .events = events};
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - monotonic_now());
  return left > 0ms && poll(&watched, 1, static_cast<int>(left.count())) > 0;
}

// Each address gets an equal share of the time that is left, so that a silent one doesn't hide the next.
Result<Fd> connect_to(const Endpoint& endpoint, Time deadline) {
  const auto addresses = resolve(endpoint);
  if (!addresses) return addresses.failure();
  Status outcome;
  for (ptrdiff_t left = std::ssize(*addresses); const SocketAddress& address : *addresses) {
    const Time now = monotonic_now();
    const Time until = now + (deadline - now) / left--;
    Result<Fd> socket = start_connecting(address);
    if (!socket) {
      outcome = socket.failure();
      continue;
    }
    outcome = wait_for(*socket, POLLOUT, until) ? connect_outcome(*socket) : Failure{"it doesn't answer"};
    if (outcome) return socket;
  }
  return outcome.failure();
}

}  // namespace

Status probe_health(const Endpoint& http, Duration timeout) {
  const Time deadline = monotonic_now() + timeout;
  const Failure silent{"it doesn't answer"};
  const Result<Fd> socket = connect_to(http, deadline);
  if (!socket) return socket.failure();
  const std::string request =
      "GET /healthz HTTP/1.1\r\nHost: " + http.text() + "\r\nConnection: close\r\n\r\n";
  if (send(socket->get(), request.data(), request.size(), MSG_NOSIGNAL) < 0)
    return system_failure("can't send");
  std::string response;
  std::array<char, 4 * kKiB> part{};
  while (response.size() < part.size()) {
    if (!wait_for(*socket, POLLIN, deadline)) return silent;
    const ssize_t count = recv(socket->get(), part.data(), part.size(), 0);
    if (count <= 0) break;
    response.append(part.data(), count);
  }
  if (response.starts_with("HTTP/1.1 200")) return {};
  const size_t body = response.find("\r\n\r\n");
  if (body == std::string::npos) return silent;
  return Failure{boost::algorithm::trim_copy(response.substr(body))};
}

}  // namespace metalog
