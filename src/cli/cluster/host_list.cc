#include "cli/cluster/host_list.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "server/node/sizing.h"
#include "server/node/spelling.h"
#include "server/sequencer/placement/placement.h"

namespace metalog {
namespace {

constexpr std::array kRoles{Role::kSequencer, Role::kStorage, Role::kRelay, Role::kEngine};
constexpr std::array kHeadings{"host", "hosts", "hostname", "hostnames", "host_name",
                               "fqdn", "name",  "address",  "ip",        "ip_address"};
constexpr uint64_t kMaxNodesOfRole = 2000;

std::vector<std::string> words_of(std::string line) {
  line.erase(std::min(line.find('#'), line.size()));
  // Text that was copied from a page or a spreadsheet has no-break and zero-width spaces, commas and quotes.
  // Joined files have byte order marks.
  boost::replace_all(line, "\xc2\xa0", " ");
  for (const char* invisible : {"\xe2\x80\x8b", "\xef\xbb\xbf"}) boost::erase_all(line, invisible);
  std::vector<std::string> words;
  boost::split(words, line, boost::is_any_of(" \t,;\"'"));
  std::erase(words, "");
  return words;
}

// Lists that were made for ssh have user names.
Result<std::string> host_name(const std::string& word) {
  std::string name = boost::to_lower_copy(word.substr(word.find('@') + 1));
  if (name.starts_with('[') && name.ends_with(']') && name.find(':') != std::string::npos) {
    name = name.substr(1, name.size() - 2);
  }
  if (std::ranges::count(kHeadings, name) > 0)
    return Failure{"'" + word + "' looks like a column's heading: remove the line, or put # before it"};
  if (is_host(name) && !is_wildcard(name)) return name;
  if (Endpoint::parse(name)) return Failure{"'" + word + "' has a port: leave it out, and use --port"};
  return Failure{"'" + word + "' isn't a host name or an IP address"};
}

Status read_attribute(const std::string& word, Host& host) {
  const size_t equals = word.find('=');
  const std::string key = boost::to_lower_copy(word.substr(0, equals));
  const std::string value = equals == std::string::npos ? "" : word.substr(equals + 1);
  if (key == "domain" && !value.empty()) {
    if (!host.domain.empty()) return Failure{"a host has only one domain"};
    host.domain = value;
    return check_node_name(value);
  }
  if (key == "cores") {
    const Result<uint64_t> cores = parse_quantity(value, Unit::kCount);
    if (!cores || *cores == 0 || *cores > kMaxCores)
      return Failure{text("'", word, "' needs a count from 1 to ", kMaxCores)};
    if (host.cores) return Failure{"a host has only one number of cores"};
    host.cores = *cores;
    return {};
  }
  const std::optional<Role> role = role_named(key);
  if (!role) {
    return Failure{"'" + word +
                   "' isn't a role (sequencer, storage, engine, relay), domain=NAME or cores=N. Each host " +
                   "goes on a line of its own"};
  }
  const Result<uint64_t> count = parse_quantity(equals == std::string::npos ? "1" : value, Unit::kCount);
  if (!count || *count > kMaxNodesOfRole)
    return Failure{text("'", word, "' needs a count from 0 to ", kMaxNodesOfRole)};
  host.nodes[*role] += *count;
  return {};
}

Result<Host> parse_host(const std::vector<std::string>& words) {
  const Result<std::string> name = host_name(words[0]);
  if (!name) return name.failure();
  Host host{.name = *name};
  for (const std::string& word : std::span(words).subspan(1)) {
    if (const Status status = read_attribute(word, host); !status) return status.failure();
  }
  if (host.domain.empty()) host.domain = host.name;
  return host;
}

// Finds db1.example.com for db1, and db1 for db1.example.com.
std::optional<std::string> find_short_or_full(const std::map<std::string, size_t>& places,
                                              const std::string& key) {
  const size_t dot = key.find('.');
  const bool bare = dot == std::string::npos;
  const auto found = bare ? places.lower_bound(key + '.') : places.find(key.substr(0, dot));
  if (found == places.end() || (bare && !found->first.starts_with(key + '.'))) return std::nullopt;
  return found->first;
}

Status check_distinct(const std::map<std::string, size_t>& places, const Host& host) {
  const auto twin = find_short_or_full(places, spelling_key(host.name));
  return twin ? Failure{host.name + " and " + *twin + " may be one host: write both names in full"}
              : Status();
}

// A host listed twice must not count as two that fail apart. `places` has the hosts' indexes by their keys.
Status add_host(std::vector<Host>& hosts, std::map<std::string, size_t>& places, Host host) {
  const std::string key = spelling_key(host.name);
  if (const auto place = places.find(key); place != places.end()) {
    const Host& earlier = hosts[place->second];
    if (earlier.nodes == host.nodes && earlier.cores == host.cores &&
        spelling_key(earlier.domain) == spelling_key(host.domain))
      return {};
    return Failure{host.name + " is listed twice, with different roles, domains or cores"};
  }
  if (Status distinct = check_distinct(places, host); !distinct) return distinct;
  if (!hosts.empty() && hosts[0].nodes.empty() != host.nodes.empty()) {
    return Failure{"name the roles of every host, or of none"};
  }
  if (!hosts.empty() && is_loopback(hosts[0].name) != is_loopback(host.name)) {
    return Failure{"other machines can't reach a loopback address: list only those, or none"};
  }
  places[key] = hosts.size();
  hosts.push_back(std::move(host));
  return {};
}

// Each domain's first host, then each one's second, and so on.
std::vector<Host*> across_domains(std::vector<Host>& hosts) {
  std::map<std::string, size_t> seen;
  std::multimap<size_t, Host*> by_rank;
  for (Host& host : hosts) by_rank.emplace(seen[spelling_key(host.domain)]++, &host);
  std::vector<Host*> order;
  for (const auto& [rank, host] : by_rank) order.push_back(host);
  return order;
}

// Five are worse than three if one domain gets most of them.
size_t default_sequencers(const std::vector<Host*>& order) {
  const auto outlives_a_domain = [&](size_t count) {
    std::vector<std::string> domains;
    for (const Host* host : std::span(order).first(count)) domains.push_back(spelling_key(host->domain));
    return keeps_a_majority_without_any(domains);
  };
  return order.size() >= 5 && (outlives_a_domain(5) || !outlives_a_domain(3)) ? 5 : 3;
}

size_t default_count(Role role, const std::vector<Host*>& order, size_t f) {
  const size_t hosts = order.size();
  if (role == Role::kSequencer) return default_sequencers(order);
  if (role == Role::kStorage) return std::max(hosts, full_replica_count(f));
  return role == Role::kEngine ? hosts : 0;
}

// The last host of each rack of a large cluster. One engine there batches far better than one on each host.
std::vector<Host*> hosts_for_racks(std::vector<Host>& hosts) {
  std::map<std::string, Host*> last_of;
  for (Host& host : hosts) last_of[spelling_key(host.domain)] = &host;
  if (const Tuning tuning; hosts.size() <= tuning.fan_out || last_of.size() < tuning.gateways_from_relays)
    return {};
  std::vector<Host*> chosen;
  chosen.reserve(last_of.size());
  for (const auto& [domain, host] : last_of) chosen.push_back(host);
  return chosen;
}

void spread_roles(std::vector<Host>& hosts, const HostPlan& layout, size_t f) {
  const std::vector<Host*> order = across_domains(hosts);
  const std::vector<Host*> racks = hosts_for_racks(hosts);
  size_t next = 0;
  for (const Role role : kRoles) {
    const auto given = layout.nodes.find(role);
    const bool chosen = given != layout.nodes.end() && given->second;
    if ((role == Role::kEngine || role == Role::kRelay) && !chosen && !racks.empty()) {
      for (Host* host : racks) ++host->nodes[role];
      continue;
    }
    for (size_t left = chosen ? *given->second : default_count(role, order, f); left > 0; --left) {
      ++order[next++ % order.size()]->nodes[role];
    }
  }
}

uint8_t loops_of(Role role, const Host& host, const HostPlan& layout) {
  const auto given = layout.loops.find(role);
  if (given != layout.loops.end() && given->second) return *given->second;
  if (role == Role::kSequencer || !host.cores) return 1;
  size_t sequencers = 0;
  size_t others = 0;
  for (const auto& [kind, count] : host.nodes) (kind == Role::kSequencer ? sequencers : others) += count;
  return loops_for_each(host_loops(*host.cores, sequencers), others);
}

bool runs_on(const NodeConfig& node, const Host& host) {
  return spelling_key(node.address.host) == spelling_key(host.name);
}

size_t first_free_port(const Host& host, const HostPlan& layout, const Config& config) {
  size_t port = layout.first_port;
  for (const NodeConfig& node : config.nodes) {
    if (!runs_on(node, host)) continue;
    for (const Endpoint& used : {node.address, node.http.value_or(node.address)})
      port = std::max<size_t>(port, used.port + 1);
  }
  return port;
}

// Past the highest in use, since a gap may be the name of a node that has been removed.
uint64_t first_free_number(Role role, const Config& config) {
  const Bytes prefix = name_of(role);
  uint64_t free = 0;
  for (const NodeConfig& node : config.nodes) {
    if (!node.name.starts_with(prefix)) continue;
    if (const auto number = parse_quantity(node.name.substr(prefix.size()), Unit::kCount))
      free = std::max(free, *number + 1);
  }
  return free;
}

Status add_nodes(std::vector<Host>& hosts, const HostPlan& layout, Config& config) {
  std::vector<size_t> next_port;
  for (Host& host : hosts) {
    if (!host.cores) host.cores = layout.cores;
    next_port.push_back(first_free_port(host, layout, config));
  }
  for (const Role role : kRoles) {
    uint64_t number = first_free_number(role, config);
    for (size_t i = 0; i < hosts.size(); ++i) {
      for (size_t left = hosts[i].nodes[role]; left > 0; --left, next_port[i] += 2) {
        if (next_port[i] >= UINT16_MAX) return Failure{hosts[i].name + " runs out of ports: lower --port"};
        NodeConfig node{.name = text(name_of(role), number++),
                        .role = role,
                        .address = {hosts[i].name, static_cast<uint16_t>(next_port[i])},
                        .http = Endpoint{hosts[i].name, static_cast<uint16_t>(next_port[i] + 1)},
                        .domain = hosts[i].domain,
                        .loops = loops_of(role, hosts[i], layout)};
        if (node.keeps_data()) node.dir = layout.data_dir + "/" + node.name;
        config.nodes.push_back(std::move(node));
      }
    }
  }
  unify_domains(config.nodes);
  return {};
}

void raise_shards(Config& config) {
  size_t loops = 0;
  for (const NodeConfig& node : config.nodes) loops += node.role == Role::kStorage ? node.loops : 0;
  config.sequencer.shards = std::max<size_t>(config.sequencer.shards, shards_for(loops));
}

}  // namespace

bool keeps_a_majority_without_any(const std::vector<std::string>& domains) {
  return std::ranges::all_of(domains, [&](const std::string& domain) {
    return 2 * std::ranges::count(domains, domain) < std::ssize(domains);
  });
}

Result<std::vector<Host>> parse_hosts(Bytes content, const std::string& file) {
  std::string unified = boost::replace_all_copy(std::string(content), "\r\n", "\n");
  std::vector<std::string> lines;
  boost::split(lines, unified, boost::is_any_of("\r\n"));
  std::vector<Host> hosts;
  std::map<std::string, size_t> places;
  for (size_t i = 0; i < lines.size(); ++i) {
    const std::vector<std::string> words = words_of(lines[i]);
    if (words.empty()) continue;
    Result<Host> host = parse_host(words);
    const Status status = host ? add_host(hosts, places, std::move(*host)) : host.failure();
    if (!status) return Failure{text(file, ':', i + 1, ": ", status.failure().message)};
  }
  if (hosts.empty()) return Failure{file + " lists no host"};
  return hosts;
}

Status lay_out(std::vector<Host> hosts, const HostPlan& layout, Config& config) {
  if (hosts[0].nodes.empty()) {
    spread_roles(hosts, layout, config.sequencer.f);
  } else if (std::ranges::any_of(layout.nodes, [](const auto& entry) { return entry.second.has_value(); })) {
    return Failure{"the list names the hosts' roles, so leave out the flags that count nodes"};
  }
  if (Status added = add_nodes(hosts, layout, config); !added) return added;
  if (std::ranges::any_of(hosts, [](const Host& host) { return host.cores.has_value(); }))
    raise_shards(config);
  return check_config(config);
}

Status extend(std::vector<Host> hosts, const HostPlan& layout, Config& config) {
  for (Host& host : hosts) {
    const bool is_new =
        std::ranges::none_of(config.nodes, [&](const auto& node) { return runs_on(node, host); });
    if (is_new && host.nodes.empty()) host.nodes = {{Role::kStorage, 1}, {Role::kEngine, 1}};
    std::map<std::string, size_t> known;
    for (const NodeConfig& node : config.nodes) {
      known.try_emplace(spelling_key(node.address.host));
      if (!runs_on(node, host)) continue;
      host.domain = node.domain;
      if (size_t& lacking = host.nodes[node.role]; lacking > 0) --lacking;
    }
    if (Status distinct = check_distinct(known, host); is_new && !distinct) return distinct;
  }
  const Status added = add_nodes(hosts, layout, config);
  return added ? check_config(config) : added;
}

}  // namespace metalog
