// Decides which replica a fetch goes to and by which path, and remembers who is slow.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "actor/actor.h"
#include "engine/doors.h"
#include "engine/repeat_budget.h"
#include "engine/slots.h"
#include "ordering/feed.h"
#include "ordering/patience.h"

namespace metalog::engine {

// The tries at one fetch.
struct Tries {
  Address replica{};  // The latest one's.
  Time sent_at;
  Time first_sent_at;
  ShardId shard = 0;
  uint16_t count = 0;
  uint16_t timeouts = 0;
  bool answered = false;
  bool detour = false;  // It has passed the primary over as slow, and has yet to ask it.
};

class Router {
 public:
  Router(Env& env, const Feed& feed, bool through_relays, uint32_t doors_from_relays)
      : env_(env), feed_(feed), through_relays_(through_relays), doors_(feed.state(), doors_from_relays) {}

  // Where to send a message for this replica. After timeouts the other relay is tried.
  Address path_to(Address replica, unsigned timeouts) const;
  // The relay that first tries go through, or zero.
  Address relay() const;
  // Call it early in each turn. True if that relay has been left, so that what was sent through it may be
  // lost.
  [[nodiscard]] bool poll();
  bool sent_by_old_relay(Time sent) const { return sent < left_relay_at_; }

  // The replica that the first copy of an append goes to: the primary, or a door to it.
  Address entrance(ShardId shard) const;
  void shut_door(Address door) { doors_.shut(door, env_.now); }

  // Fills in the route and sends. Returns when to try again. A `hot` tag is spread over the replicas.
  Time fetch(wire::Fetch& request, Token token, Tries& tries, bool hot = false);
  void on_reply(const wire::FetchReply& reply, Tries& tries);
  // Whether a fetch that has timed out should be sent again now. When everything is slow, doing so for all
  // would only make it slower.
  [[nodiscard]] bool may_hedge(Tries& tries);
  // When to ask that again, after a no.
  Time next_hedge_try(const Tries& tries) const;
  // Whether to go on to another replica at once after a useless answer, and not wait for the timer.
  static bool may_hurry(const Tries& tries) { return tries.count - tries.timeouts <= kQuickTries; }
  Time retry_time(const Tries& tries) const { return tries.sent_at + patience_.wait(tries.timeouts); }
  void lost(Address peer);

  void describe(Health& health) const;

 private:
  static constexpr int kQuickTries = 3;

  Address choose(const ShardState& shard, const Tries& tries, Address usual);
  Address usual_replica(ShardId shard, bool hot);
  bool is_usable(Address replica);
  bool is_silent(Address replica) const;
  bool looks_lost(const Tries& tries) const;
  void hang_up_on_replicas();

  Env& env_;
  const Feed& feed_;
  const bool through_relays_;
  Doors doors_;
  Patience patience_{3ms, 200ms};
  boost::unordered_flat_map<Address, Time> slow_;   // With when each gets its next chance.
  boost::unordered_flat_map<Address, Time> heard_;  // When each last answered. Kept only while some are slow.
  RepeatBudget budget_;
  Time newest_answered_;  // When the newest fetch that has its answer was sent.
  Address relay_{};       // As of the last poll.
  Time left_relay_at_;
  Time hang_up_at_ = kNever;
  uint64_t fetches_ = 0;
  uint64_t hedges_ = 0;
};

}  // namespace metalog::engine
