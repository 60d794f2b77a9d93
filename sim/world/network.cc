#include "sim/world/network.h"

#include <algorithm>
#include <bit>

#include "common/wire/shard.h"
#include "sim/world/world.h"

namespace metalog::sim {
namespace {

bool is_client(Address address) { return role_of(address) == Role::kClient; }

bool are_together(const Packet& packet) {
  return packet.from != packet.to && &packet.from->machine() == &packet.to->machine();
}

bool takes_links(const Packet& packet) {
  return !is_client(packet.from_address) && !is_client(packet.to_address) && !are_together(packet);
}

template <class... Items>
Buffer with_bundles_of_one(Bytes stream) {
  Buffer apart;
  for (Message message; take_message(stream, message) == Framing::kWhole;) {
    if (!is_bundle(message.type)) append_message(apart, message);
    (message.for_each<Items>([&](const Items& item) { append_message(apart, item); }), ...);
  }
  return apart;
}

}  // namespace

Network::Network(World& world) : world_(world), random_(world.random().next()) {}

uint64_t Network::key(const Host& from, const Host& to) { return from.index() << 32 | to.index(); }

void Network::partition(const std::vector<Host*>& side, const std::vector<Host*>& other_side) {
  for (const Host* one : side) {
    for (const Host* other : other_side) {
      block(*one, *other);
      block(*other, *one);
    }
  }
}

void Network::isolate(const std::vector<Host*>& side) {
  std::vector<Host*> others;
  for (Host* host : world_.hosts()) {
    if (!is_client(host->address()) && std::ranges::find(side, host) == side.end()) others.push_back(host);
  }
  partition(side, others);
}

void Network::stall(const Host& machine, Duration duration) {
  for (Time& until : links_busy_until_[machine.index()]) until = std::max(until, world_.now()) + duration;
}

void Network::heal() {
  for (auto& [key, path] : paths_) path.blocked = path.refuses_dials = false;
}

size_t Network::add_filter(Filter filter) {
  filters_[++filters_added_] = std::move(filter);
  return filters_added_;
}

void Network::release_held() {
  for (Packet& packet : std::exchange(held_, {})) launch(std::move(packet), false);
}

void Network::attach(Host& host) {
  hosts_[host.address()] = &host;
  links_busy_until_.resize(world_.hosts().size());
}

// False if `other` can't notice.
bool Network::disconnect(const Host& one, const Host& other) {
  bool connected = false;
  for (const uint64_t way : {key(one, other), key(other, one)}) {
    const auto found = paths_.find(way);
    if (found == paths_.end()) continue;
    Path& path = found->second;
    connected = connected || (!path.blocked && (path.heard || path.untaken_bytes > 0));
    path = {.blocked = path.blocked,
            .refuses_dials = path.refuses_dials,
            .connection = path.connection + 1,
            .window_packets = path.window_packets,
            .last_arrival = path.last_arrival,
            .usage = path.usage};
  }
  return connected;
}

void Network::detach(Host& host) {
  for (Host* peer : world_.hosts()) {
    // A client runs on its engine's machine.
    if (disconnect(host, *peer) && (host.powered() || is_client(peer->address())))
      hint_lost(*peer, host.address());
  }
}

void Network::hang_up(Host& host, Address peer) {
  const auto found = hosts_.find(peer);
  if (found != hosts_.end() && disconnect(host, *found->second)) hint_lost(*found->second, host.address());
}

size_t Network::connections(Role from, Role to) const {
  const auto& hosts = world_.hosts();
  return std::ranges::count_if(paths_, [&](const auto& item) {
    return item.second.heard && role_of(hosts[item.first >> 32]->address()) == from &&
           role_of(hosts[item.first & UINT32_MAX]->address()) == to;
  });
}

std::vector<Usage> Network::take_usage() {
  std::vector<Usage> all(world_.hosts().size());
  for (const auto& [way, path] : paths_) {
    if (path.usage.packets == 0) continue;
    const uint64_t way_back = std::rotl(way, 32);
    const auto back = paths_.find(way_back);
    const bool counted = way_back < way && back != paths_.end() && back->second.usage.packets > 0;
    for (const uint64_t end : {way >> 32, way & UINT32_MAX}) {
      all[end].packets += path.usage.packets;
      all[end].bytes += path.usage.bytes;
      all[end].peers += counted ? 0 : 1;
    }
  }
  for (auto& [way, path] : paths_) path.usage = {};
  return all;
}

void Network::hint_lost(Host& host, Address peer) {
  if (!is_client(host.address()) && !is_client(peer) && random_.chance(options.missing_hints)) return;
  world_.scheduler().after(options.max_delay, [&host, peer, boots = host.boots()] {
    if (host.boots() == boots) host.hint_lost(peer);
  });
}

size_t Network::backlog_bytes(const Host& from, Address to) const {
  const auto host = hosts_.find(to);
  if (host == hosts_.end()) return 0;
  const auto found = paths_.find(key(from, *host->second));
  if (found == paths_.end()) return 0;
  return found->second.untaken_bytes - std::min(found->second.untaken_bytes, options.socket_bytes);
}

Packet Network::packet(Host& from, Host& to, Address to_address, Bytes bytes) {
  return {
      &from, &to, from.address(), to_address, from.boots(), path(from, to).connection, std::string(bytes)};
}

Treatment Network::judge(const Host& from, const Host& to, const Message& message) {
  bool echo = false;
  for (const auto& [handle, filter] : filters_) {
    const Treatment treatment = filter(from, to, message);
    echo = echo || treatment == Treatment::kEcho;
    if (treatment == Treatment::kDeliver || treatment == Treatment::kEcho) continue;
    world_.trace_message(from, to, message,
                         treatment == Treatment::kDrop ? "misses, from" : "will get, from");
    return treatment;
  }
  return echo ? Treatment::kEcho : Treatment::kDeliver;
}

void Network::send(Host& from, Address to_address, Bytes stream) {
  world_.digest(stream);
  const auto found = hosts_.find(to_address);
  if (found == hosts_.end()) return hint_lost(from, to_address);
  Host& to = *found->second;
  const bool reliable = is_client(from.address()) || is_client(to_address) || &from == &to;
  if (options.needs_introductions && !reliable && !from.introduced_to(to_address) && !path(to, from).heard) {
    return world_.trace(from.name(), "has no connection to ", to.name());
  }

  if (path(from, to).refuses_dials && !path(from, to).heard && !path(to, from).heard)
    return hint_lost(from, to_address);

  Traffic& traffic =
      traffic_[static_cast<size_t>(role_of(from.address()))][static_cast<size_t>(role_of(to_address))];
  ++traffic.packets;
  traffic.bytes += stream.size();
  const bool cut =
      path(from, to).blocked || (!reliable && backlog_bytes(from, to_address) > options.max_backlog_bytes);
  const double trouble = reliable ? 0 : options.loss + options.duplication + options.lateness;
  Buffer apart;
  if (!filters_.empty() && !reliable) {  // They judge each request by itself.
    using namespace wire;
    apart = with_bundles_of_one<ShardAppend, ShardAppendReply, Fetch, FetchReply>(stream);
    stream = apart.view();
  }
  Packet together = packet(from, to, to_address, {});
  together.bytes.reserve(stream.size());
  for (Bytes rest = stream; !rest.empty();) {
    Message message;
    const Bytes before = rest;
    CHECK(take_message(rest, message) == Framing::kWhole);
    const Bytes whole = before.substr(0, before.size() - rest.size());
    if (message.type ==
        wire::FrameTrailer::kType) {  // It is part of the frame, and shares the fate of its last message.
      if (!cut && (!together.bytes.empty() || before.size() == stream.size())) together.bytes += whole;
      continue;
    }
    traffic.messages += message.count();
    const Treatment treatment = judge(from, to, message);
    if ((treatment == Treatment::kHold || treatment == Treatment::kEcho) && !cut)
      held_.push_back(packet(from, to, to_address, whole));
    if (treatment == Treatment::kDrop || treatment == Treatment::kHold || cut) continue;
    if (!reliable && options.garbling > 0 && random_.chance(options.garbling))
      garble(packet(from, to, to_address, whole));
    if (trouble > 0 && random_.chance(trouble)) {
      disturb(packet(from, to, to_address, whole));
    } else {
      together.bytes += whole;
    }
  }
  if (together.bytes.empty()) return;
  if (!reliable && random_.chance(options.spurious_hints)) hint_lost(from, to_address);
  if (random_.chance(trouble)) return disturb(std::move(together));
  launch(std::move(together), false);
}

void Network::disturb(Packet packet) {
  const double draw = random_.fraction() * (options.loss + options.duplication + options.lateness);
  if (draw < options.loss)
    return world_.trace(packet.to->name(), "misses a packet from ", packet.from->name());
  if (draw < options.loss + options.duplication) launch(packet, false);
  launch(std::move(packet), true);
}

// The packet holds one message, whose framing stays sound.
void Network::garble(Packet packet) {
  constexpr size_t kSizeBytes = 4;
  std::string& bytes = packet.bytes;
  const size_t at = kSizeBytes + random_.below(bytes.size() - kSizeBytes);
  switch (random_.below(3)) {
    case 0:
      bytes[at] = static_cast<char>(bytes[at] ^ (1 << random_.below(8)));
      break;
    case 1:
      std::fill_n(&bytes[at], std::min<size_t>(8, bytes.size() - at), random_.chance(0.5) ? '\0' : '\xff');
      break;
    default:
      bytes.resize(at + 1);
      store(bytes.data(), static_cast<uint32_t>(bytes.size() - kSizeBytes));
  }
  launch(std::move(packet), false);
}

Duration Network::delay_on(const LinkOptions& link) {
  return link.delay + (link.loss > 0 && random_.chance(link.loss) ? link.resend_after : 0s);
}

Time Network::cross(const Host& end, const Packet& packet) {
  constexpr Duration kPartInterval = 5ms;
  const auto share = [](size_t count, uint64_t per_second) {
    return per_second == 0 ? 0s
                           : Duration(1s) * static_cast<int64_t>(count) / static_cast<int64_t>(per_second);
  };
  const LinkOptions& link = end.machine().options.link;
  Time& busy_until = links_busy_until_[end.machine().index()][&end == packet.from ? 1 : 0];
  const Time start = std::max(world_.now(), busy_until);
  busy_until = start + share(packet.in_window ? 1 : 0, link.packets_per_second) +
               share(packet.bytes.size(), link.bytes_per_second);
  for (Time part = start + kPartInterval; part < busy_until; part += kPartInterval) {
    world_.scheduler().at(part, [to = packet.to, from = packet.from_address, age = part - start] {
      to->arrive_in_part(from, age);
    });
  }
  return busy_until;
}

void Network::launch(Packet packet, bool late) {
  Path& way = path(*packet.from, *packet.to);
  if (packet.connection == way.connection) way.untaken_bytes += packet.bytes.size();
  const Duration delay =
      are_together(packet) ? options.local_delay : random_.between(options.min_delay, options.max_delay);
  Time arrival = world_.now() + delay;
  if (takes_links(packet)) {
    packet.in_window = way.window_packets < options.window_packets;
    way.window_packets += packet.in_window ? 1 : 0;
    ++way.usage.packets;
    way.usage.bytes += packet.bytes.size();
    arrival = cross(*packet.from, packet) + delay;
    for (const Host* end : {packet.from, packet.to}) arrival += delay_on(end->machine().options.link);
  }
  if (late) {
    // Most are only just late enough to be overtaken.
    arrival += random_.between(0s, options.max_lateness / (1 << random_.below(8)));
  } else {
    arrival = way.last_arrival = std::max(arrival, way.last_arrival);
  }
  world_.scheduler().at(arrival, [this, packet = std::move(packet)]() mutable { reach_link(packet); });
}

// The receiver's link takes packets as they come, so one that a slow sender holds up delays no other.
void Network::reach_link(Packet& packet) {
  const Time crossed = takes_links(packet) ? cross(*packet.to, packet) : world_.now();
  if (crossed == world_.now()) return arrive(packet);
  world_.scheduler().at(crossed, [this, packet = std::move(packet)]() mutable { arrive(packet); });
}

void Network::arrive(Packet& packet) {
  Host& to = *packet.to;
  if (packet.in_window) --path(*packet.from, to).window_packets;
  if (to.up() && to.address() == packet.to_address) return to.arrive(std::move(packet));
  Path& way = path(*packet.from, to);
  if (packet.connection == way.connection) way.untaken_bytes -= packet.bytes.size();
  if (packet.from->boots() == packet.from_boot && (to.powered() || is_client(packet.from_address))) {
    hint_lost(*packet.from, packet.to_address);
  }
}

bool Network::take(const Packet& packet) {
  Path& way = path(*packet.from, *packet.to);
  if (packet.connection != way.connection)
    return !is_client(packet.from_address) && !is_client(packet.to_address);
  const bool congested = way.untaken_bytes > options.socket_bytes;
  way.untaken_bytes -= packet.bytes.size();
  way.heard = true;
  if (congested) packet.from->wake();  // Its socket has become writable.
  return true;
}

}  // namespace metalog::sim
