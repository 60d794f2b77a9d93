// The calls of a session that wait because it has too many queued ahead, or because an engine refused them.
//
// Sent at once, they would stand in front of every later call until the last of them was done. Retried on a
// timer, they would cost more the more there were. So they take only the room that new calls leave: a few are
// in flight, and more only while that delays no others.
#pragma once

#include <algorithm>
#include <deque>

#include "common/base/check.h"
#include "common/base/types.h"

namespace metalog::client {

class Backlog {
 public:
  // What an attempt in flight counts as. A blocking read is no work while it waits, so it counts as nothing.
  enum class Place : uint8_t { kNone, kNew, kOld };

  // If answers are quick, what is in flight waits for a shard that is down, and is in nobody's way.
  bool has_room() const { return new_ + old_ < kMostInFlight || latest_ <= kQuickInACrowd; }
  void add(uint64_t call) { waiting_.push_back(call); }
  bool has_next() const { return !waiting_.empty() && old_ < window_ && has_room(); }
  // The call may have ended, or been sent, since it was added.
  uint64_t take_next() {
    const uint64_t call = waiting_.front();
    waiting_.pop_front();
    return call;
  }

  void occupy(Place place) { count_of(place) += place == Place::kNone ? 0 : 1; }
  void vacate(Place place) {
    if (place == Place::kNone) return;
    CHECK(count_of(place) > 0);
    --count_of(place);
  }

  void note_answer(Place place, Duration took) {
    if (place == Place::kNone) return;
    latest_ = took;
    quickest_ = std::min(quickest_, took);
    if (place != Place::kOld) return;
    if (waiting_.empty()) {
      window_ = kLeastWindow;
    } else if (new_ > 0 && took > 2 * quickest_ + kTolerableQueue) {
      note_overload();
    } else {
      window_ = std::min(window_ + 1, kMostInFlight);
    }
  }
  void note_overload() { window_ = std::max(window_, kLeastWindow + kWeightOfSlow) - kWeightOfSlow; }

 private:
  // Somewhat fewer than an engine with the default memory takes from one client.
  static constexpr size_t kMostInFlight = 32'768;
  static constexpr size_t kLeastWindow = 16;
  static constexpr size_t kWeightOfSlow = 8;
  static constexpr Duration kTolerableQueue = 5ms;
  static constexpr Duration kQuickInACrowd = 25ms;

  size_t& count_of(Place place) { return place == Place::kOld ? old_ : new_; }

  size_t new_ = 0;
  size_t old_ = 0;
  size_t window_ = kLeastWindow;  // For the old ones.
  Duration latest_{};             // How long the latest answer took.
  Duration quickest_ = Duration::max();
  std::deque<uint64_t> waiting_;
};

}  // namespace metalog::client
