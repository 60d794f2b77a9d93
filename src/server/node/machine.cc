#include "server/node/machine.h"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <filesystem>
#include <latch>

#include "server/node/spelling.h"
#include "server/runtime/workers.h"

namespace metalog {
namespace {

constexpr size_t kMaxLookUps = 64;

// Trying to listen would prove nothing: with ip_nonlocal_bind, any address can be listened on.
std::set<std::string> own_addresses() {
  std::set<std::string> own;
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return own;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress address;
    std::memcpy(address.get(), entry->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    own.insert(address.endpoint().host);
  }
  freeifaddrs(interfaces);
  return own;
}

// Empty if it has none of them.
std::string own_address_of(const std::string& host, const std::set<std::string>& own) {
  const auto addresses = resolve({host, 1});
  if (!addresses) return {};
  for (const SocketAddress& address : *addresses) {
    std::string ip = address.endpoint().host;
    if (is_loopback(ip) || own.contains(ip)) return ip;
  }
  return {};
}

}  // namespace

OwnHosts find_own_hosts(const std::set<std::string>& hosts) {
  const std::set<std::string> own = own_addresses();
  OwnHosts found;
  for (const std::string& host : hosts) found[host];
  // One after another, hundreds of names and a slow name server would keep the nodes down for minutes.
  std::latch done(std::ssize(found));
  Workers workers("resolver", kMaxLookUps);
  for (auto& entry : found) {
    workers.start([&] {
      entry.second = own_address_of(entry.first, own);
      done.count_down();
    });
  }
  done.wait();
  std::erase_if(found, [](const auto& entry) { return entry.second.empty(); });
  return found;
}

bool has_data_here(const Config& config, const NodeConfig& node) {
  std::error_code ignored;
  return node.keeps_data() && std::filesystem::exists(config.path_to(node.dir), ignored);
}

Status check_one_domain(const Config& config, const OwnHosts& own) {
  std::map<std::string, const NodeConfig*> first_at;
  for (const NodeConfig& node : config.nodes) {
    const auto host = own.find(node.address.host);
    // A cluster on loopback is only an imitation of several machines, and so are domains that were chosen.
    if (host == own.end() || is_loopback(host->second)) continue;
    if (spelling_key(node.domain) != spelling_key(node.address.host)) continue;
    const NodeConfig& first = *first_at.try_emplace(host->second, &node).first->second;
    if (first.domain == node.domain) continue;
    return Failure{text(first.address.host, " and ", node.address.host, " are both ", host->second,
                        ", this machine, but count as two failure domains: give their nodes one `domain`")};
  }
  return {};
}

}  // namespace metalog
