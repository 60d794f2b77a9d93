// The time and chance that one thread's objects live by.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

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
  struct Place {
    auto operator<=>(const Place&) const = default;

    uint64_t order = 0;
    size_t slot = 0;
  };
  struct Cancel {
    void operator()(Timers* timers) const { timers->take(place); }
    Place place;
  };

 public:
  // Letting go of it cancels it. It must not outlive the timers.
  using Timer = std::unique_ptr<Timers, Cancel>;

  Timers(Clock clock, uint64_t seed) : random(seed), clock_(std::move(clock)) {}
  Timers(const Timers&) = delete;
  Timers& operator=(const Timers&) = delete;
  ~Timers();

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
  Time poll();

  Random random;

 private:
  static constexpr size_t kLeastSwept = 256;

  struct Slot {
    uint64_t order = 0;  // Zero while it is free.
    std::function<void()> ring;
  };
  struct Due {
    auto operator<=>(const Due&) const = default;

    Time time;
    Place place;
  };

  Place add(Time time, std::function<void()> ring);
  bool is_set(Place place) const {
    return place.slot < slots_.size() && slots_[place.slot].order == place.order;
  }
  // Null if it has rung, or was cancelled.
  std::function<void()> take(Place place);
  void sweep();

  const Clock clock_;
  std::vector<Slot> slots_;
  std::vector<size_t> free_slots_;
  // Nearly all timers are cancelled. Those stay in these two until their turn, or a sweep.
  std::deque<Place> soon_;
  std::vector<Due> later_;  // A heap.
  uint64_t added_ = 0;
  Time asked_ = kNever;
};

}  // namespace metalog::objects
