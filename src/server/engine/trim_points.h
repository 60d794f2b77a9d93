// Where the log was trimmed when, as far as this engine knew. It dates the appends that bring no date of
// their own: by the trim point at a moment before they arrived.
#pragma once

#include <algorithm>
#include <deque>

#include "common/base/types.h"

namespace metalog::engine {

class TrimPoints {
 public:
  // False if the point hasn't moved.
  bool note(Time now, SeqNum trimmed_before) {
    if (trimmed_before <= at(kNever)) return false;
    if (points_.size() == kMaxPoints) points_.pop_front();
    points_.push_back({now, trimmed_before});
    return true;
  }

  // A point that is too low is always safe, so that is the answer for a time that it has forgotten.
  SeqNum at(Time time) const {
    if (!points_.empty() && points_.back().learned_at < time) return points_.back().before;
    const auto later = std::ranges::lower_bound(points_, time, {}, &Point::learned_at);
    return later == points_.begin() ? SeqNum(1) : std::prev(later)->before;
  }

 private:
  static constexpr size_t kMaxPoints = 4096;

  struct Point {
    Time learned_at;
    SeqNum before;
  };

  std::deque<Point> points_;
};

}  // namespace metalog::engine
