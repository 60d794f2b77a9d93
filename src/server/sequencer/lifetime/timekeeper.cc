#include "server/sequencer/lifetime/timekeeper.h"

#include <algorithm>

namespace metalog {
namespace {

// A log that is ahead of the wall clock loses one part in this many, until the two meet.
constexpr int kSlew = 1000;
// Ticks date the records, and a new leader loses the time since the last one. Both only make records younger.
constexpr int kTicksPerAge = 64;
constexpr Duration kShortestTickGap = 100ms;
constexpr Duration kLongestTickGap = 10s;

}  // namespace

Duration tick_gap(const Retention& retention) {
  const Duration age = retention.age > 0s ? retention.age : retention.forget_age;
  return age > 0s ? std::clamp(age / kTicksPerAge, kShortestTickGap, kLongestTickGap) : kLongestTickGap;
}

// A metalog without ticks has dated its records by their cuts, so the served time begins at its last cut. If
// that lies in the future, beginning there would make all earlier records look old.
Timekeeper::Timekeeper(const Env& env, const AwakeClock& clock, const raft::Raft& raft)
    : env_(env),
      clock_(clock),
      followers_(raft.followers()),
      tip_(raft.tip()),
      anchor_ms_(tip_.time_ms()),
      anchored_at_(env.now),
      began_served_ms_(
          tip_.served_ms().value_or(std::min(tip_.time_ms(), followers_.agreed_wall_clock_ms()))),
      advanced_at_(clock.now()),
      ticked_at_(clock.now()) {}

uint64_t Timekeeper::least_time_ms() const {
  const Duration passed = env_.now - anchored_at_;
  return anchor_ms_ + static_cast<uint64_t>((passed - passed / kSlew) / 1ms);
}

// A record's time never decreases. If it stood still until the wall clock caught up, no deadline that goes by
// it would pass, so it keeps running.
uint64_t Timekeeper::time_ms() const { return std::max(least_time_ms(), followers_.agreed_wall_clock_ms()); }

// A turn may be paused after it has read the monotonic clock, so a cut's time is sure to have been reached
// only by the next turn.
void Timekeeper::begin_turn() {
  if (tip_.time_ms() <= least_time_ms()) return;
  anchor_ms_ = tip_.time_ms();
  anchored_at_ = env_.now;
}

std::optional<entry::Tick> Timekeeper::advance(bool serving) {
  const Time now = clock_.now();
  if (serving) served_ += now - advanced_at_;
  advanced_at_ = now;
  if (tip_.served_ms() && now - ticked_at_ < tick_gap(tip_.policy().retention)) return std::nullopt;
  ticked_at_ = now;
  // It leaves the wall clock out, so one that is wrong while nothing is appended leaves no trace.
  return entry::Tick{.served_ms = served_ms(), .time_ms = least_time_ms()};
}

}  // namespace metalog
