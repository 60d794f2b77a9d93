#include "client/endpoint.h"

#include <sys/un.h>

#include <charconv>

#include "base/text.h"

namespace metalog::client {
namespace {

bool take_prefix(Bytes& from, Bytes prefix) {
  if (!from.starts_with(prefix)) return false;
  from.remove_prefix(prefix.size());
  return true;
}

}  // namespace

Result<Endpoint> Endpoint::parse(Bytes spelling) {
  Endpoint endpoint{.spelling = std::string(spelling)};
  Bytes rest = spelling;
  if (take_prefix(rest, "unix:")) {
    if (rest.empty() || rest.size() >= sizeof sockaddr_un::sun_path) {
      return Failure{text("the socket path of '", spelling, "' is empty or too long")};
    }
    endpoint.kind = Kind::kUnix;
    endpoint.host = rest;
    return endpoint;
  }
  if (take_prefix(rest, "tls://")) endpoint.kind = Kind::kTls;
  const size_t colon = rest.rfind(':');
  Bytes host = rest.substr(0, colon);
  const Bytes port = colon == Bytes::npos ? Bytes() : rest.substr(colon + 1);
  if (host.ends_with(']') && take_prefix(host, "[")) host.remove_suffix(1);
  const auto [end, error] = std::from_chars(port.data(), port.data() + port.size(), endpoint.port);
  if (host.empty() || host.find('/') != Bytes::npos || error != std::errc() ||
      end != port.data() + port.size() || endpoint.port == 0) {
    return Failure{text("the endpoint '", spelling, "' is not host:port, tls://host:port or unix:PATH")};
  }
  endpoint.host = host;
  return endpoint;
}

}  // namespace metalog::client
