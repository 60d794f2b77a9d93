// Hosts and ports: as people write them, and as sockets take them.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog {

struct Endpoint {
  // From host:port, or [IPv6 address]:port.
  static Result<Endpoint> parse(Bytes text);
  std::string text() const;
  bool operator==(const Endpoint&) const = default;

  std::string host;
  uint16_t port = 0;
};

// Whether it is an IP address, or could be a host name.
bool is_host(const std::string& host);
bool is_ip_address(const std::string& host);
// Judged from the text alone: "localhost", or a loopback address.
bool is_loopback(const std::string& host);
// 0.0.0.0 or ::.
bool is_wildcard(const std::string& host);

// The abstract Unix socket on which a node that has this loopback endpoint may listen too.
std::string unix_twin_of(const Endpoint& endpoint);

struct SocketAddress {
  // Empty if the path is too long. One that begins with a zero byte is abstract.
  static std::optional<SocketAddress> of_path(const std::string& path);

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  // An IPv4 address is written as such, also if it came through an IPv6 socket.
  Endpoint endpoint() const;

  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
};

// Blocks, unless the host is an IP address. Never empty.
Result<std::vector<SocketAddress>> resolve(const Endpoint& endpoint);

}  // namespace metalog
