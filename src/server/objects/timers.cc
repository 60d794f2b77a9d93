#include "server/objects/timers.h"

#include <algorithm>
#include <utility>

namespace metalog::objects {

// What a function has captured may cancel a timer as it goes.
Timers::~Timers() { std::exchange(slots_, {}); }

Timers::Place Timers::add(Time time, std::function<void()> ring) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const Place place{++added_, free_slots_.back()};
  free_slots_.pop_back();
  slots_[place.slot] = {place.order, std::move(ring)};
  if (time <= Time()) {
    soon_.push_back(place);
  } else {
    if (later_.size() > 2 * (slots_.size() - free_slots_.size()) + kLeastSwept) sweep();
    later_.push_back({time, place});
    std::ranges::push_heap(later_, std::greater());
  }
  if (time < asked_) clock_.wake_at(asked_ = time);
  return place;
}

void Timers::sweep() {
  std::erase_if(later_, [this](const Due& due) { return !is_set(due.place); });
  std::ranges::make_heap(later_, std::greater());
}

std::function<void()> Timers::take(Place place) {
  if (!is_set(place)) return nullptr;
  free_slots_.push_back(place.slot);
  slots_[place.slot].order = 0;
  return std::exchange(slots_[place.slot].ring, nullptr);
}

Time Timers::poll() {
  asked_ = Time();
  const Time began = now();
  for (Place next;;) {
    if (!soon_.empty()) {
      next = soon_.front();
      soon_.pop_front();
    } else if (!later_.empty() && (later_.front().time <= began || !is_set(later_.front().place))) {
      std::ranges::pop_heap(later_, std::greater());
      next = later_.back().place;
      later_.pop_back();
    } else {
      return asked_ = later_.empty() ? kNever : later_.front().time;
    }
    if (const std::function<void()> ring = take(next)) ring();
  }
}

}  // namespace metalog::objects
