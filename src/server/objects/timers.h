// The time and chance that one thread's objects live by.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/base/random.h"

namespace metalog::objects {

struct Clock {
  std::function<Time()> now;
  std::function<uint64_t()> unix_ms;
  // Asks for a `poll` at that time, which is earlier than the one that was last asked for or returned.
  std::function<void(Time)> wake_at;
  std::function<uint64_t()> skipped_ms{};  // Only a sandbox has it. `now` leaves those out.
};

class Timers {
  using Place = std::pair<Time, uint64_t>;
  struct Cancel {
    void operator()(Timers* timers) const { timers->due_.erase(place); }
    Place place;
  };

 public:
  // Letting go of it cancels it. It must not outlive the timers.
  using Timer = std::unique_ptr<Timers, Cancel>;

  Timers(Clock clock, uint64_t seed) : random(seed), clock_(std::move(clock)) {}

  Time now() const { return clock_.now(); }
  uint64_t unix_ms() const { return clock_.unix_ms(); }
  bool may_skip() const { return clock_.skipped_ms != nullptr; }
  uint64_t skipped_ms() const { return clock_.skipped_ms(); }

  [[nodiscard]] Timer at(Time time, std::function<void()> ring) {
    return {this, {add(time, std::move(ring))}};
  }
  // For what must not happen in the middle of an object's work.
  void soon(std::function<void()> work) { add(Time(), std::move(work)); }

  // Returns when it should be called again.
  Time poll() {
    asked_ = Time();
    const Time began = now();
    while (!due_.empty() && due_.begin()->first.first <= began) due_.extract(due_.begin()).mapped()();
    return asked_ = due_.empty() ? kNever : due_.begin()->first.first;
  }

  Random random;

 private:
  Place add(Time time, std::function<void()> ring) {
    due_.emplace(Place(time, ++added_), std::move(ring));
    if (time < asked_) clock_.wake_at(asked_ = time);
    return {time, added_};
  }

  const Clock clock_;
  std::map<Place, std::function<void()>> due_;
  uint64_t added_ = 0;
  Time asked_ = kNever;
};

}  // namespace metalog::objects
