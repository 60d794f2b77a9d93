// Simulated time: a queue of events, run in order of time and then of scheduling.
#pragma once

#include <functional>
#include <vector>

#include "common/base/types.h"

namespace metalog::sim {

class Scheduler {
 public:
  using Action = std::function<void()>;

  Time now() const { return now_; }
  void at(Time time, Action action);
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }

  // Runs the next event. If none is due by `limit`, moves the time there and returns false.
  bool step(Time limit);

 private:
  struct Event {
    bool operator<(const Event& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
    Time time;
    uint64_t order;
    size_t slot;
  };

  Time now_{};
  uint64_t scheduled_ = 0;
  std::vector<Event> heap_;
  std::vector<Action> actions_;  // Apart from the heap, whose items are then cheap to move.
  std::vector<size_t> free_slots_;
};

}  // namespace metalog::sim
