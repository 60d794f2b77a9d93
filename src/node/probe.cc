#include "node/probe.h"

#include <poll.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>

#include "runtime/socket.h"

namespace metalog {
namespace {

bool wait_for(const Fd& socket, short events, Time deadline) {
  pollfd watched{.fd = socket.get(), .events = events};
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - monotonic_now());
  return left > 0ms && poll(&watched, 1, static_cast<int>(left.count())) > 0;
}

}  // namespace

Status probe_health(const Endpoint& http, Duration timeout) {
  const Time deadline = monotonic_now() + timeout;
  const Failure silent{"it doesn't answer"};
  const auto addresses = resolve(http);
  if (!addresses) return addresses.failure();
  const Result<Fd> socket = start_connecting(addresses->front());
  if (!socket) return socket.failure();
  if (!wait_for(*socket, POLLOUT, deadline)) return silent;
  if (Status connected = connect_outcome(*socket); !connected) return connected;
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
