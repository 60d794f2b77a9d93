// The simulated network. Left alone it acts like TCP: what one host sends another arrives once, in order.
// A client's connection always does, until it breaks.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/base/random.h"
#include "common/wire/address.h"
#include "common/wire/message.h"

namespace metalog::sim {

class Host;
class World;

inline constexpr size_t kRoles = static_cast<size_t>(Role::kClient) + 1;

// May be changed at any time. Each chance applies to a turn's messages to one peer together, and then
// again to each of them alone.
struct NetworkOptions {
  Duration min_delay = 30us;
  Duration max_delay = 100us;
  Duration local_delay = 20us;  // Between the hosts of one machine.
  double loss = 0;
  double duplication = 0;
  double lateness = 0;  // Of arriving up to `max_lateness` late, and so out of order.
  Duration max_lateness = 20ms;
  double garbling = 0;        // Of a damaged copy of a message arriving too, as from a faulty peer.
  double missing_hints = 0;   // Of Actor::lost not being called for a broken connection between nodes.
  double spurious_hints = 0;  // Of it being called for a sound one.
  // A connection has so many packets under way. Further writes join them, as in TCP, and cost only their
  // bytes.
  size_t window_packets = 10;
  size_t socket_bytes = 64 * kKiB;       // So much can be under way without counting as backlog.
  size_t max_backlog_bytes = 64 * kMiB;  // Past this, what is sent to a node is dropped.
  // As on a real network, a host can reach only members that it was introduced to and peers that it has
  // heard from in this boot.
  bool needs_introductions = false;
};

// A machine's connection to the network, both ways. Its clients don't use it.
struct LinkOptions {
  Duration delay{};
  // A packet takes its share of both budgets, and waits in a queue without end. Each way has its own budgets,
  // and zero is no limit.
  uint64_t bytes_per_second = 0;
  uint64_t packets_per_second = 0;
  // A packet that is lost is sent again after a while, and holds up those behind it, as in TCP.
  double loss = 0;
  Duration resend_after = 200ms;
};

// Messages on their way.
struct Packet {
  Host* from = nullptr;
  Host* to = nullptr;
  Address from_address{};
  Address to_address{};
  uint64_t from_boot = 0;
  uint64_t connection = 0;
  std::string bytes;
  bool in_window = false;
  Time arrived_at{};  // By the receiver's clock.
};

enum class Treatment {
  kDeliver,
  kDrop,
  kHold,
  kEcho,  // Delivers it, and holds a copy.
};
// Sees each message as it is sent. It must not change the world, but may schedule that.
using Filter = std::function<Treatment(const Host& from, const Host& to, const Message& message)>;

struct Traffic {
  uint64_t packets = 0;  // Writes to a socket.
  uint64_t messages = 0;
  uint64_t bytes = 0;
};

// What one host has sent to other machines and been sent by them, together.
struct Usage {
  uint64_t packets = 0;
  uint64_t bytes = 0;
  uint64_t peers = 0;
};

class Network {
 public:
  explicit Network(World& world);

  // One way: drops what `from` sends to `to` from now on.
  void block(const Host& from, const Host& to) { path(from, to).blocked = true; }
  // Both ways, between each of `side` and each of `other_side`.
  void partition(const std::vector<Host*>& side, const std::vector<Host*>& other_side);
  // Cuts these hosts off from all others but clients.
  void isolate(const std::vector<Host*>& side);
  // `from` can't open a connection to `to`, as if it had a stale address. One that `to` opens works both
  // ways.
  void refuse_dials(const Host& from, const Host& to) { path(from, to).refuses_dials = true; }
  // Nothing crosses this machine's link for so long, and then it all does.
  void stall(const Host& machine, Duration duration);
  // Ends all blocks and refusals. Filters stay.
  void heal();

  // Returns a handle for remove_filter.
  size_t add_filter(Filter filter);
  void remove_filter(size_t handle) { filters_.erase(handle); }
  // Delivers the messages that filters have held, past filters and blocks.
  void release_held();
  size_t held() const { return held_.size(); }

  const Traffic& traffic(Role from, Role to) const {
    return traffic_[static_cast<size_t>(from)][static_cast<size_t>(to)];
  }
  // The pairs of hosts in which the second has heard from the first, and neither has hung up since.
  size_t connections(Role from, Role to) const;

  // Since the last call, by the hosts' indexes.
  std::vector<Usage> take_usage();

  // For hosts.
  void attach(Host& host);
  void detach(Host& host);
  void send(Host& from, Address to, Bytes stream);
  void hang_up(Host& host, Address peer);
  // The receiver is about to read the packet. False if it must not.
  bool take(const Packet& packet);
  size_t backlog_bytes(const Host& from, Address to) const;

  NetworkOptions options;

 private:
  struct Path {
    bool blocked = false;
    bool refuses_dials = false;
    bool heard = false;       // The receiver has had a packet over it.
    uint64_t connection = 0;  // Rises when either end goes down.
    size_t untaken_bytes = 0;
    size_t window_packets = 0;
    Time last_arrival{};
    Usage usage;
  };

  static uint64_t key(const Host& from, const Host& to);
  Path& path(const Host& from, const Host& to) { return paths_[key(from, to)]; }
  bool disconnect(const Host& one, const Host& other);
  Packet packet(Host& from, Host& to, Address to_address, Bytes bytes);
  Treatment judge(const Host& from, const Host& to, const Message& message);
  void disturb(Packet packet);
  void garble(Packet packet);
  Duration delay_on(const LinkOptions& link);
  // When its last byte has left the link. The receiver hears of the parts before that.
  Time cross(const Host& end, const Packet& packet);
  void launch(Packet packet, bool late);
  void reach_link(Packet& packet);
  void arrive(Packet& packet);
  void hint_lost(Host& host, Address peer);

  World& world_;
  Random random_;
  boost::unordered_flat_map<Address, Host*> hosts_;
  boost::unordered_flat_map<uint64_t, Path> paths_;
  std::vector<std::array<Time, 2>> links_busy_until_;  // By machine, and whether it sends.
  std::map<size_t, Filter> filters_;
  size_t filters_added_ = 0;
  std::vector<Packet> held_;
  std::array<std::array<Traffic, kRoles>, kRoles> traffic_{};
};

}  // namespace metalog::sim
