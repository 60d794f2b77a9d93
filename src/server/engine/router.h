// Decides which replica a request goes to, by which path, and whether a late one is sent again.
#pragma once

#include <tuple>

#include "common/actor/actor.h"
#include "server/engine/slots.h"
#include "server/ordering/feed.h"
#include "server/routing/gateways.h"

namespace metalog::engine {

// The tries at one fetch.
struct Tries {
  Address replica{};  // The latest one's.
  Time sent_at;
  ShardId shard = 0;
  uint16_t count = 0;
  uint16_t timeouts = 0;
  enum class Answer : uint8_t { kNone, kQueued, kTooOld } answer{};  // The latest one's.
};

class Router {
 public:
  // A direct router is for fetches only, and needs no `poll`.
  enum class Path : uint8_t { kByRelay, kDirect };

  Router(Env& env, const Feed& feed, PeerHealth& peers, Path path = Path::kByRelay)
      : env_(env), feed_(feed), peers_(peers), path_(path) {}

  // The relay that first tries go through, or zero.
  Address relay() const { return feed_.upstream().gateway(); }
  // Where to send a message for this replica. Every second timeout tries the other relay.
  Address path_to(Address replica, unsigned timeouts) const;
  // Call it early in each turn. True if the relay has been left, so that what was sent through it may be
  // lost.
  [[nodiscard]] bool poll();
  // Behind a relay, connections to replicas are closed soon after the last call of this.
  void keep_direct_connections();
  bool sent_by_old_relay(Time sent) const { return sent < left_relay_at_; }

  void on_avoid(Address from, wire::AvoidGateways message) {
    if (from == relay_) avoided_ = std::move(message.loops);
  }

  // The replica that the first copy of an append goes to: the primary, or a gateway to it.
  // A request that is late already shouldn't `probe` a suspect.
  Address entrance(ShardId shard, bool may_probe);
  wire::Route route(Address replica, Token token) const {
    return {env_.self, replica, token, wire::Timestamp::of(env_.now)};
  }

  // Fills in the route and sends. Returns when to try again.
  Time fetch(wire::Fetch& request, Token token, Tries& tries) {
    const Time retry_at = aim(request, token, tries, false);
    send(request, tries);
    return retry_at;
  }
  // The same in two steps. A `hot` tag is spread over the replicas.
  Time aim(wire::Fetch& request, Token token, Tries& tries, bool hot);
  void send(const wire::Fetch& request, const Tries& tries);
  // For an answer that a sound replica gives at once. A bundle's are mostly from one, and of one turn.
  void note_answer(const wire::Route& route) {
    const std::tuple answer{route.replica, route.sent.micros, env_.now};
    if (std::exchange(noted_answer_, answer) != answer) peers_.answered(route.replica, route.sent);
  }
  // False if the reply only says that the answer will follow.
  [[nodiscard]] bool on_reply(const wire::FetchReply& reply, Tries& tries);
  // Whether a fetch that has timed out should be sent again now.
  [[nodiscard]] bool may_hedge(Tries& tries);
  // Whether to go on to another replica at once after a useless answer, and not wait for the timer.
  static bool may_hurry(const Tries& tries) { return tries.count - tries.timeouts <= kQuickTries; }
  Time retry_time(const Tries& tries) const {
    return tries.sent_at + peers_.timeout(Role::kStorage, tries.timeouts);
  }

  void describe(Health& health) const;

 private:
  static constexpr int kQuickTries = 3;

  // A trusted replica that a shard's first tries go to, and that is noted as asked, in this turn.
  struct Choice {
    Time turn;
    Address replica{};
  };

  Address first_choice(const ShardState& shard, bool hot);
  Address next_choice(const ShardState& shard, const Tries& tries);
  void hang_up_on_replicas();

  Env& env_;
  const Feed& feed_;
  PeerHealth& peers_;
  const Path path_;
  Address relay_{};  // As of the last poll.
  MetaIndex members_index_;
  Gateways gateways_;
  std::vector<Address> avoided_;  // By `relay_`.
  std::vector<Choice> choices_;   // By shard.
  Time left_relay_at_;
  Time hang_up_at_ = kNever;
  std::tuple<Address, uint32_t, Time> noted_answer_;
  uint64_t fetches_ = 0;
  uint64_t hedges_ = 0;
};

}  // namespace metalog::engine
