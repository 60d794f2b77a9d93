#include "sim/world/scheduler.h"

#include <algorithm>
#include <utility>

namespace metalog::sim {

void Scheduler::at(Time time, Action action) {
  size_t slot = actions_.size();
  if (free_slots_.empty()) {
    actions_.push_back(std::move(action));
  } else {
    slot = free_slots_.back();
    free_slots_.pop_back();
    actions_[slot] = std::move(action);
  }
  heap_.push_back({std::max(time, now_), scheduled_++, slot});
  std::push_heap(heap_.begin(), heap_.end());
}

bool Scheduler::step(Time limit) {
  if (heap_.empty() || heap_.front().time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end());
  const Event event = heap_.back();
  heap_.pop_back();
  now_ = event.time;
  const Action action = std::exchange(actions_[event.slot], nullptr);
  free_slots_.push_back(event.slot);
  action();
  return true;
}

}  // namespace metalog::sim
