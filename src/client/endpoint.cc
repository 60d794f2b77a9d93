#include "client/endpoint.h"

#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>

#include "common/base/text.h"

namespace metalog::client {
namespace {

constexpr size_t kMaxSocketPathBytes = sizeof sockaddr_un::sun_path - 1;
constexpr std::array<Bytes, 9> kPadding = {" ", "\t", "\r", "\n", "\v", "\f", "\u00a0", "\u200b", "\ufeff"};

bool take_prefix(Bytes& from, Bytes prefix) {
  if (!from.starts_with(prefix)) return false;
  from.remove_prefix(prefix.size());
  return true;
}

bool take_suffix(Bytes& from, Bytes suffix) {
  if (!from.ends_with(suffix)) return false;
  from.remove_suffix(suffix.size());
  return true;
}

bool is_host(Bytes host, Bytes punctuation) {
  return !host.empty() && std::ranges::all_of(host, [&](char c) {
    return (c > 0 && std::isalnum(c) != 0) || punctuation.find(c) != Bytes::npos;
  });
}

Bytes cause_of_refusal(Bytes spelling) {
  if (std::ranges::any_of(spelling, [](unsigned char c) { return c < ' ' || c > '~'; }))
    return ": it has a character that is invisible or isn't ASCII";
  if (spelling.find_first_of("\"'") != Bytes::npos) return ": it has quotes";
  if (spelling.find_first_of(" ;,") != Bytes::npos)
    return ": separate endpoints with commas, or give each as an item of the list";
  if (spelling.starts_with("http://") || spelling.starts_with("https://"))
    return ": give the engine's own address, not its HTTP URL";
  take_prefix(spelling, "tls://");
  if (spelling.find_first_of("[/") == Bytes::npos && std::ranges::count(spelling, ':') > 1)
    return ": put an IPv6 address in brackets";
  return {};
}

}  // namespace

Bytes unpadded(Bytes pasted) {
  const auto take = [&](Bytes padding) {
    return take_prefix(pasted, padding) || take_suffix(pasted, padding);
  };
  while (std::ranges::any_of(kPadding, take)) continue;
  return pasted;
}

Result<Endpoint> Endpoint::parse(Bytes spelling) {
  Endpoint endpoint{.spelling = std::string(spelling)};
  Bytes rest = spelling;
  if (take_prefix(rest, "unix:") && !rest.empty()) {
    if (rest.size() > kMaxSocketPathBytes) {
      return Failure{
          text("the socket path of '", spelling, "' has more than ", kMaxSocketPathBytes, " bytes")};
    }
    endpoint.kind = Kind::kUnix;
    endpoint.host = rest;
    return endpoint;
  }
  if (take_prefix(rest, "tls://")) endpoint.kind = Kind::kTls;
  const size_t colon = rest.rfind(':');
  Bytes host = rest.substr(0, colon);
  const Bytes port = colon == Bytes::npos ? Bytes() : rest.substr(colon + 1);
  const bool bracketed = host.ends_with(']') && take_prefix(host, "[") && take_suffix(host, "]");
  const auto [end, error] = std::from_chars(port.data(), port.data() + port.size(), endpoint.port);
  if (!is_host(host, bracketed ? "_.-:%" : "_.-") || error != std::errc() ||
      end != port.data() + port.size() || endpoint.port == 0) {
    return Failure{text("the endpoint '", spelling, "' is not host:port, tls://host:port or unix:PATH",
                        cause_of_refusal(spelling))};
  }
  endpoint.host = host;
  return endpoint;
}

Result<std::vector<Endpoint>> Endpoint::parse_all(const std::vector<std::string>& pasted) {
  std::vector<Endpoint> endpoints;
  for (Bytes rest : pasted) {
    while (!rest.empty()) {
      const Bytes line = rest.substr(0, rest.find('\n'));
      rest.remove_prefix(std::min(line.size() + 1, rest.size()));
      if (unpadded(line).empty()) continue;
      Result<Endpoint> endpoint = parse(unpadded(line));
      if (!endpoint) return endpoint.failure();
      endpoints.push_back(std::move(*endpoint));
    }
  }
  if (endpoints.empty()) return Failure{"no endpoint was given"};
  return endpoints;
}

}  // namespace metalog::client
