// Gets barriers. A barrier is a metalog index at least as new as any that anyone could have applied when its
// round began. It takes a leader that has committed in its own term, and a majority with no higher term.
// A relay finds that out for its askers, and so does the leader for a node whose own round has failed.
#pragma once

#include <deque>
#include <optional>

#include "server/ordering/barrier_quorum.h"
#include "server/ordering/state.h"
#include "server/ordering/upstream.h"

namespace metalog {

// Names a round. They rise, and a later round serves whoever waited for an earlier one.
using BarrierTicket = Counter<struct BarrierTicketName>;

struct Barrier {
  BarrierTicket ticket;
  MetaIndex index;
  MetaIndex applied_at_start;  // A barrier below this proves that the metalog has been rolled back.
  Address source{};            // It has the entry.
  IncarnationId
      incarnation{};  // The entry's. After a restore, another entry may have been applied at that index.
};

class Barriers {
 public:
  Barriers(Env& env, const State& state, Upstream& upstream)
      : env_(env), state_(state), upstream_(upstream) {}

  // The ticket is always that of a round that hasn't begun: one in flight may predate the caller.
  BarrierTicket request() {
    wanted_ = true;
    return next_;
  }
  // The barrier, if this reply completes a round.
  std::optional<Barrier> on_reply(Address from, wire::BarrierReply reply);
  // Asks everyone again at the next poll.
  void hurry() { retry_at_ = env_.now; }
  Time poll();

  // Rounds have been open for long, and none has ended.
  bool failing() const;
  uint64_t rounds_begun() const { return next_.value - 1; }

 private:
  struct Round {
    BarrierTicket ticket;
    MetaIndex applied;
    BarrierQuorum quorum;
  };

  Time next_start() const;
  void begin_round();
  void ask(const Round& round);
  Duration timeout(unsigned failures) const;

  Env& env_;
  const State& state_;
  Upstream& upstream_;
  BarrierTicket next_{1};
  bool wanted_ = false;  // Someone waits for the next round.
  Time began_at_;
  std::deque<Round> open_;         // By ticket, with no gaps.
  std::vector<Address> quickest_;  // The last majority. Most rounds ask only them.
  bool relies_on_leader_ = false;  // Its whole barrier came before a majority's replies, the last time.
  Time retry_at_ = kNever;
  unsigned failures_ = 0;
  Time failing_since_{};  // The first of those.
};

}  // namespace metalog
