#include "server/runtime/peers.h"

#include "common/base/backoff.h"
#include "server/runtime/socket.h"

namespace metalog {
namespace {

constexpr size_t kReadBytes = kMiB;
constexpr size_t kMaxBacklogBytes = 32 * kMiB;
constexpr Duration kFirstBackoff = 5ms;
constexpr unsigned kMaxBackoffDoublings = 4;
// Two dials that cross finish within this of each other.
constexpr Duration kCrossingTime = 500ms;
constexpr Duration kRivalPersists = 500ms;
constexpr Duration kDialBackFor = 3s;
constexpr int kLineBit = 63;

uint64_t key_of(Address peer, size_t line) { return static_cast<uint64_t>(peer) | line << kLineBit; }

std::string host_of(const Connection& connection) {
  const std::string host = far_end(connection.socket()).host;
  return is_ip_address(host) ? host : "localhost";  // A Unix socket has no address.
}

}  // namespace

size_t Peers::Peer::backlog_bytes() const {
  return connected() ? lines[sending_line()].connection->backlog_bytes() : waiting.size();
}

void Peers::introduce(const Member& member) {
  const auto [found, fresh] = nodes_.try_emplace(member.address());
  if (fresh) found->second = {member.name, {member.endpoint, member.endpoint}};
  if (member.endpoint != found->second.endpoints[1]) found->second.endpoints[0] = member.endpoint;
}

void Peers::send(Address to, Bytes messages) {
  auto found = peers_.find(to);
  if (found == peers_.end() && nodes_.contains(with_loop(to, 0))) {
    found = peers_.emplace(to, std::make_unique<Peer>()).first;
  }
  if (found == peers_.end() || found->second->backlog_bytes() > kMaxBacklogBytes) {
    dropped_bytes_ += messages.size();
    return;
  }
  Peer& peer = *found->second;
  if (peer.connected()) {
    const size_t line = peer.sending_line();
    if (!peer.lines[line].connection->uses_rings()) socket_used_at_ = env_.now;
    return settle(to, peer, line, peer.lines[line].connection->send(space_, messages));
  }
  peer.waiting.append(messages);
  if (!peer.dialing) start_dial(to, peer, nodes_.at(with_loop(to, 0)));
}

void Peers::hang_up(Address peer) {
  if (const auto found = peers_.find(peer); found != peers_.end()) found->second->lines = {};
}

void Peers::start_dial(Address to, Peer& peer, const Whereabouts& node) {
  peer.dialing = true;
  dial_({.endpoint = node.endpoints[peer.failed_dials % 2],
         .hello = {.cluster = env_.cluster, .from = env_.self, .boot = env_.boot, .to = to},
         .not_before = peer.next_dial_at,
         .repeated = peer.failed_dials > 0});
}

void Peers::on_dialed(Address address, Result<Dialed> outcome, Actor& actor) {
  Peer& peer = *peers_.at(address);
  peer.dialing = false;
  peer.next_dial_at = env_.now + doubled(kFirstBackoff, peer.failed_dials, kMaxBackoffDoublings);
  if (outcome && outcome->welcome.taken) outcome = on_name_taken(*outcome->welcome.taken, actor);
  if (outcome) {
    return adopt(address, env_.self, {std::move(outcome->connection), outcome->welcome.boot, env_.now},
                 actor);
  }
  if (peer.connected()) return;
  ++peer.failed_dials;
  dropped_bytes_ += std::exchange(peer.waiting, {}).size();
  lost_.push_back(address);
  const Failure& failure = outcome.failure();
  // A refusal needs a person, so it is worth a line even after other failures.
  const bool refused = failure.error_number == EPROTO;
  if (peer.last_complaint.empty() || (refused && peer.last_complaint != failure.message)) {
    peer.last_complaint = failure.message;
    env_.log(refused ? Severity::kWarning : Severity::kInfo,
             text("can't reach ", name_of(address), ": ", failure.message));
  }
}

Failure Peers::on_name_taken(const wire::NameTaken& taken, const Actor& actor) {
  const std::string why = text("another process runs under this node's name, on ", taken.host);
  const Tenure own = actor.tenure(env_.self);
  if ((taken.as_of > own.as_of ? taken.named : own.boot) != env_.boot) {
    env_.halt(why + ": run each node only once");
  }
  return {why, EPROTO};
}

bool Peers::turn_twin_away(PeerArrival& arrival, const Actor& actor) {
  const wire::PeerHello& hello = arrival.hello;
  const auto found = peers_.find(hello.from);
  if (found == peers_.end() || !found->second->connected()) return false;
  Peer& peer = *found->second;
  const Line& incumbent = peer.lines[peer.sending_line()];
  const Tenure tenure = actor.tenure(hello.from);
  if (incumbent.boot == hello.boot || tenure.boot == hello.boot) return false;

  using enum NameCheck::Verdict;
  const auto verdict = peer.name_check.on_arrival(hello.boot, host_of(*arrival.connection), env_.now);
  if (verdict == kAdmit) return false;
  if (verdict == kAsk) env_.send(hello.from, wire::Ping{hello.boot});
  // An answer that is lost is given again, at the next dial.
  if (verdict == kRefuse) {
    const wire::NameTaken taken{host_of(*incumbent.connection), tenure.boot, tenure.as_of};
    std::ignore = arrival.connection->send_one(space_, wire::PeerWelcome{.taken = taken});
  } else {
    std::ignore = arrival.connection->send_one(
        space_, wire::PeerRefusal{"it first asks whether an earlier process of this name still runs"});
  }
  return true;
}

// Sequencers dial their witnesses, also those that were left running through a restore. Such a one would take
// its namesake's line, and its history would halt this loop. So the loop first tries where it knows that name
// to be. It gives in after a while, since its file may be out of date, and an election may need it.
bool Peers::dial_back(const wire::PeerHello& hello, const Actor& actor) {
  if (role_of(env_.self) != Role::kStorage || role_of(hello.from) != Role::kSequencer) return false;
  const auto node = nodes_.find(hello.from);
  if (node == nodes_.end() || actor.tenure(hello.from).boot == hello.boot) return false;
  std::unique_ptr<Peer>& peer = peers_[hello.from];
  if (!peer) peer = std::make_unique<Peer>();
  if (peer->connected()) return false;
  peer->dialed_back_since = std::min(peer->dialed_back_since, env_.now);
  if (env_.now - peer->dialed_back_since >= kDialBackFor) return false;
  if (!peer->dialing) start_dial(hello.from, *peer, node->second);
  return true;
}

bool Peers::hears_a_stranger() const {
  return std::ranges::any_of(peers_, [](const auto& it) {
    return std::ranges::any_of(it.second->lines,
                               [](const Line& line) { return line.connection && line.is_strangers; });
  });
}

// A retired host may have started while the node that now has its name was down. It must give way, but not to
// a late hello of its own earlier boot. A pong that names no newcomer has the peer ask again at the next
// dial.
void Peers::on_ping(Address from, BootId newcomer) {
  if (rightful_endpoint_.empty() || newcomer == env_.boot) return env_.send(from, wire::Pong{newcomer});
  if (std::exchange(rival_, newcomer) != newcomer) rival_since_ = env_.now;
  if (env_.now - rival_since_ < kRivalPersists) return env_.send(from, wire::Pong{});
  env_.halt(text("another process runs under this node's name, which the cluster has at ", rightful_endpoint_,
                 ": run each node only once"));
}

void Peers::on_name_check(Address from, Peer& peer, const Message& message, Actor& actor) {
  if (const auto ping = message.as<wire::Ping>()) on_ping(from, ping->newcomer);
  const auto pong = message.as<wire::Pong>();
  if (!pong || !peer.name_check.on_pong(pong->newcomer)) return;
  const std::string& host = peer.name_check.newcomers_host();
  env_.log(Severity::kWarning, text("a second process runs as ", name_of(from), ", on ", host));
  actor.on_twin(from, host);
}

void Peers::on_arrival(PeerArrival arrival, Actor& actor) {
  if (turn_twin_away(arrival, actor) || dial_back(arrival.hello, actor)) return;
  const wire::PeerWelcome welcome{.cluster = env_.cluster, .boot = env_.boot};
  if (!arrival.connection->send_one(space_, welcome)) return;
  const Address from = arrival.hello.from;
  adopt(from, from, {std::move(arrival.connection), arrival.hello.boot, env_.now}, actor);
}

void Peers::adopt(Address address, Address opener, Line line, Actor& actor) {
  std::unique_ptr<Peer>& entry = peers_[address];
  if (!entry) entry = std::make_unique<Peer>();
  Peer& peer = *entry;
  const size_t index = opener == std::min(address, env_.self) ? 0 : 1;
  // A loop dials only when it has no line. So unless two dials crossed, the other line is dead at its end.
  Line& other = peer.lines[1 - index];
  const bool other_dead = other.connection && (other.boot != line.boot ||
                                               (opener == address && env_.now - other.since > kCrossingTime));
  if (other_dead) other = {};
  if (other_dead || peer.lines[index].connection) lost_.push_back(address);
  if (!peer.last_complaint.empty()) env_.log(Severity::kInfo, "reached " + name_of(address));
  peer.last_complaint.clear();
  peer.failed_dials = 0;
  peer.name_check = {};
  line.is_strangers = opener == address && peer.dialed_back_since <= env_.now - kDialBackFor;
  peer.dialed_back_since = kNever;
  peer.lines[index] = std::move(line);
  using enum wire::Rings::Side;
  // A relay's engines are on other machines, except in a trial, and that should pay for its sockets.
  if (role_of(address) != Role::kRelay && role_of(env_.self) != Role::kRelay)
    peer.lines[index].connection->allow_rings(opener == env_.self ? kMaker : kTaker);
  const Buffer waiting = std::exchange(peer.waiting, {});
  Status sent = prove_secret(*peer.lines[index].connection);
  if (sent && !waiting.empty()) sent = peer.lines[index].connection->send(space_, waiting.view());
  if (!sent) return settle(address, peer, index, sent);
  // Messages may have come in with the handshake.
  receive(address, peer, index, EPOLLIN, actor);
}

void Peers::review_secret() {
  if (security_ == nullptr || security_->changes() == security_changes_) return;
  security_changes_ = security_->changes();
  // Settling a line may erase its peer.
  std::vector<Address> addresses;
  for (const auto& [address, peer] : peers_) addresses.push_back(address);
  for (const Address address : addresses) {
    for (size_t line = 0; line < 2 && peers_.contains(address); ++line) {
      Peer& peer = *peers_.at(address);
      if (peer.lines[line].connection)
        settle(address, peer, line, prove_secret(*peer.lines[line].connection));
    }
  }
}

Status Peers::prove_secret(Connection& connection) {
  const std::optional<std::string> proof =
      security_ ? security_->tls.owed_proof(*connection.tls()) : std::nullopt;
  if (!proof) return {};
  return connection.send_one(space_, wire::KeyProof{*proof});
}

void Peers::on_key_proof(Connection& connection, const wire::KeyProof& message) {
  if (security_ != nullptr) security_->tls.take_proof(*connection.tls(), message.proof);
}

void Peers::on_event(const epoll_event& event, Actor& actor) {
  const size_t line = event.data.u64 >> kLineBit;
  const Address address{event.data.u64 ^ (line << kLineBit)};
  const auto found = peers_.find(address);
  if (found == peers_.end() || !found->second->lines[line].connection) return;
  Peer& peer = *found->second;
  const Status flushed =
      (event.events & EPOLLOUT) != 0 ? peer.lines[line].connection->flush(space_) : Status();
  if (!flushed || event.events == EPOLLOUT) return settle(address, peer, line, flushed);
  receive(address, peer, line, event.events, actor);
}

void Peers::receive(Address from, Peer& peer, size_t line, uint32_t events, Actor& actor) {
  const uint64_t bytes_before = space_.received_bytes;
  bool whole = false;
  const auto deliver = [&](const Message& message) {
    whole = true;
    if (env_.frames.take(from, message, env_.now)) return true;
    ++messages_;
    if (message.type < wire::Ping::kType) {
      actor.receive(from, message);
    } else if (message.type == wire::Receiving::kType) {
      env_.peers.on_receiving(from);
    } else if (const auto proof = message.as<wire::KeyProof>()) {
      on_key_proof(*peer.lines[line].connection, *proof);
    } else {
      on_name_check(from, peer, message, actor);
    }
    return true;
  };
  const Status status = peer.lines[line].connection->receive(space_, kReadBytes, deliver, events);
  Time& part_since = peer.lines[line].part_since;
  if (whole) {
    part_since = kNever;
  } else if (space_.received_bytes > bytes_before) {
    part_since = std::min(part_since, env_.now);
    if (env_.peers.on_part(from, part_since)) env_.send(from, wire::Receiving{});
  }
  settle(from, peer, line, status);
}

void Peers::settle(Address address, Peer& peer, size_t line, Status status) {
  if (status) status = peer.lines[line].connection->watch(space_, key_of(address, line));
  if (status) return;
  const int error_number = status.failure().error_number;
  env_.log(error_number == ECONNRESET || error_number == EPIPE ? Severity::kDebug : Severity::kInfo,
           text("lost ", name_of(address), ": ", status.failure().message));
  ++broken_lines_;
  const bool was_in_use = line == peer.sending_line();
  peer.lines[line] = {};
  // What silenced one line has silenced the other.
  if (error_number == ETIMEDOUT) peer.lines[1 - line] = {};
  if (was_in_use || !peer.connected()) lost_.push_back(address);
  if (!peer.connected() && !nodes_.contains(with_loop(address, 0))) peers_.erase(address);
}

size_t Peers::backlog_bytes(Address peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? 0 : found->second->backlog_bytes();
}

void Peers::sleep_until(Time deadline, Address ended_by) {
  const auto found = peers_.find(ended_by);
  if (found == peers_.end() || !found->second->connected()) return metalog::sleep_until(deadline, -1);
  Connection& connection = *found->second->lines[found->second->sending_line()].connection;
  if (connection.ask_for_bell()) metalog::sleep_until(deadline, connection.socket().get());
}

std::string Peers::name_of(Address peer) const {
  const auto found = nodes_.find(with_loop(peer, 0));
  return found == nodes_.end() ? text(peer) : text(found->second.name, '/', int{loop_of(peer)});
}

void Peers::describe(Health& health) const {
  uint64_t connected = 0;
  uint64_t backlog = 0;
  for (const auto& [address, peer] : peers_) {
    connected += peer->connected() ? 1 : 0;
    backlog += peer->backlog_bytes();
  }
  health.gauge("peer_connections", "Other loops that this one is connected to.", connected);
  health.gauge("peer_backlog_bytes", "Bytes that other loops have yet to take.", backlog);
  health.counter("peer_messages_total", "Messages received from other loops.", messages_);
  health.counter("peer_dropped_bytes_total", "Bytes dropped since a loop was away or far behind.",
                 dropped_bytes_);
  health.counter("peer_disconnects_total", "Connections to other loops that broke.", broken_lines_);
}

}  // namespace metalog
