#include "server/runtime/endpoint.h"

#include <netdb.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>
#include <charconv>
#include <optional>

#include "common/base/hash.h"
#include "common/base/text.h"

namespace metalog {
namespace {

std::optional<boost::asio::ip::address> ip_of(const std::string& host) {
  boost::system::error_code error;
  auto address = boost::asio::ip::make_address(host, error);
  if (error || host.find('\0') != std::string::npos) return std::nullopt;
  return address;
}

bool all_are(const std::string& text, Bytes letters) { return text.find_first_not_of(letters) == text.npos; }

}  // namespace

Result<Endpoint> Endpoint::parse(Bytes text) {
  const auto failure = [&](const char* why) { return Failure{metalog::text("'", text, "' ", why)}; };
  const size_t colon = text.rfind(':');
  if (colon == Bytes::npos || text.ends_with(']')) return failure("has no port: write host:port");
  Endpoint endpoint{.host = std::string(text.substr(0, colon))};
  if (endpoint.host.starts_with('[') && endpoint.host.ends_with(']')) {
    endpoint.host = endpoint.host.substr(1, endpoint.host.size() - 2);
  } else if (endpoint.host.find(':') != std::string::npos) {
    return failure("isn't host:port (an IPv6 address goes in brackets)");
  }
  if (!is_host(endpoint.host)) return failure("doesn't begin with a host name or an IP address");
  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), endpoint.port);
  if (error != std::errc() || end != text.end() || endpoint.port == 0) {
    return failure("doesn't end with a port from 1 to 65535");
  }
  return endpoint;
}

std::string Endpoint::text() const {
  return metalog::text(host.find(':') == std::string::npos ? host : "[" + host + "]", ':', port);
}

bool is_host(const std::string& host) {
  constexpr Bytes kNameLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_";
  if (is_ip_address(host)) return true;
  // Digits and dots alone are a mistyped address.
  return all_are(host, kNameLetters) && !all_are(host, "0123456789.") && host.size() <= 253 &&
         host[0] != '-' && host[0] != '.';
}

bool is_ip_address(const std::string& host) { return ip_of(host).has_value(); }

bool is_loopback(const std::string& host) {
  const auto address = ip_of(host);
  return address ? address->is_loopback() : boost::iequals(host, "localhost");
}

bool is_wildcard(const std::string& host) {
  const auto address = ip_of(host);
  return address && address->is_unspecified();
}

std::string unix_twin_of(const Endpoint& endpoint) {
  std::string name = text('\0', "metalog-", endpoint.text());
  if (SocketAddress::of_path(name)) return name;
  const Hash128 hash = secure_hash128(endpoint.text(), 0);
  return text('\0', "metalog-", hash.high, '-', hash.low);
}

std::optional<SocketAddress> SocketAddress::of_path(const std::string& path) {
  sockaddr_un name{.sun_family = AF_UNIX};
  if (path.size() >= sizeof name.sun_path) return std::nullopt;
  path.copy(name.sun_path, path.size());
  SocketAddress address{.size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + path.size())};
  std::memcpy(address.get(), &name, sizeof name);
  return address;
}

Endpoint SocketAddress::endpoint() const {
  constexpr Bytes kMappedPrefix = "::ffff:";
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  Endpoint result{.host = host.data()};
  if (result.host.starts_with(kMappedPrefix)) result.host.erase(0, kMappedPrefix.size());
  std::from_chars(port.begin(), port.end(), result.port);
  return result;
}

Result<std::vector<SocketAddress>> resolve(const Endpoint& endpoint) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &found);
  if (error != 0) return Failure{"can't find the host " + endpoint.host + ": " + gai_strerror(error)};
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& address = addresses.emplace_back();
    address.size = entry->ai_addrlen;
    std::memcpy(address.get(), entry->ai_addr, address.size);
  }
  freeaddrinfo(found);
  return addresses;
}

}  // namespace metalog
