// The newest values of a number that only rises, such as the trim point, and by when it had reached each.
#pragma once

#include <algorithm>
#include <deque>

#include "common/base/types.h"

namespace metalog::engine {

class Rising {
 public:
  SeqNum newest() const { return points_.empty() ? SeqNum() : points_.back().value; }

  // Neither is below the last call's.
  void add(Time reached_by, SeqNum value) {
    constexpr size_t kMaxPoints = 4096;
    points_.push_back({reached_by, value});
    if (points_.size() > kMaxPoints) points_.pop_front();
  }

  // Zero for a time before all that it has.
  SeqNum at(Time time) const {
    if (!points_.empty() && points_.back().reached_by < time) return newest();
    const auto later = std::ranges::lower_bound(points_, time, {}, &Point::reached_by);
    return later == points_.begin() ? SeqNum() : std::prev(later)->value;
  }

 private:
  struct Point {
    Time reached_by;
    SeqNum value;
  };

  std::deque<Point> points_;
};

}  // namespace metalog::engine
