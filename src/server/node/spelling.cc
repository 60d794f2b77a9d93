#include "server/node/spelling.h"

#include <arpa/inet.h>

#include <boost/algorithm/string.hpp>
#include <map>

namespace metalog {

std::string spelling_key(const std::string& name) {
  std::string key = boost::to_lower_copy(name);
  for (const char* blank : {" ", "\xc2\xa0", "\xe2\x80\x8b", "\xef\xbb\xbf"}) boost::erase_all(key, blank);
  if (key.ends_with('.')) key.pop_back();
  if (key.starts_with('[') && key.ends_with(']')) key = key.substr(1, key.size() - 2);
  // The resolver also takes a name such as 0x0a.0.0.1 for an address.
  in_addr numeric{};
  const bool hexadecimal = key.find("0x") != std::string::npos && inet_aton(key.c_str(), &numeric) != 0;
  if (hexadecimal || is_ip_address(key)) {
    if (const auto addresses = resolve({key, 1})) key = addresses->front().endpoint().host;
  }
  return key == "127.0.0.1" || key == "::1" ? "localhost" : key;
}

std::string machine_key(const std::string& host) {
  return is_loopback(host) ? "localhost" : spelling_key(host);
}

void unify_domains(std::vector<NodeConfig>& nodes) {
  std::map<std::string, std::string> first_spellings;
  for (NodeConfig& node : nodes) {
    node.domain = first_spellings.try_emplace(spelling_key(node.domain), node.domain).first->second;
  }
}

}  // namespace metalog
