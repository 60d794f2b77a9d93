// The leader's two clocks: the time that records get, and the time for which the cluster has served. Each
// goes on from where the metalog has it, and ticks put it there.
#pragma once

#include "common/actor/env.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

// How long the served time stands still between two ticks.
Duration tick_gap(const Retention& retention);

class Timekeeper {
 public:
  Timekeeper(const Env& env, const AwakeClock& clock, const raft::Raft& raft);

  void begin_turn();
  // For a cut. It is the wall clock, unless an earlier cut got a time that is still to come.
  uint64_t time_ms() const;
  // Only its differences mean anything. No wall clock affects them.
  uint64_t served_ms() const { return began_served_ms_ + static_cast<uint64_t>(served_ / 1ms); }

  // `serving` says whether the time since the last call counts. Returns the tick that is due, if any.
  std::optional<entry::Tick> advance(bool serving);
  // The time since the last call doesn't count, and no tick may be ordered.
  void stand_still() { advanced_at_ = clock_.now(); }

 private:
  uint64_t least_time_ms() const;

  const Env& env_;
  const AwakeClock& clock_;
  const raft::Followers& followers_;
  const State& tip_;

  uint64_t anchor_ms_;  // A time that the log has reached,
  Time anchored_at_;    // and when, by the real monotonic clock.
  const uint64_t began_served_ms_;
  Duration served_{};  // In this term.
  Time advanced_at_;
  Time ticked_at_;
};

}  // namespace metalog
