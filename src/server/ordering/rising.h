// The newest values of a number that only rises, such as the trim point, and by when it had reached each.
#pragma once

#include <algorithm>
#include <deque>

#include "common/base/types.h"

namespace metalog {

class Rising {
 public:
  struct Point {
    // At least, by any clock that runs at about the same rate.
    Duration age(Time now) const {
      constexpr int kDrift = 1000;
      const Duration passed = std::max(now - reached_by, Duration::zero());
      return passed - passed / kDrift;
    }

    Time reached_by;
    SeqNum value;
  };

  // Oldest first.
  const std::deque<Point>& points() const { return points_; }
  SeqNum newest() const { return points_.empty() ? SeqNum() : points_.back().value; }

  // The news may be of an older value, or only of an earlier time.
  void add(Time reached_by, SeqNum value) {
    constexpr size_t kMaxPoints = 4096;
    auto point =
        value > newest() ? points_.end() : std::ranges::lower_bound(points_, value, {}, &Point::value);
    if (point != points_.end() && point->reached_by <= reached_by) return;
    if (point == points_.end() || point->value != value) point = points_.insert(point, {reached_by, value});
    for (++point; point != points_.begin() && point[-1].reached_by >= reached_by; --point)
      point[-1].reached_by = reached_by;
    if (points_.size() > kMaxPoints) points_.pop_front();
  }

  // Zero for a time before all that it has.
  SeqNum at(Time time) const {
    if (!points_.empty() && points_.back().reached_by < time) return newest();
    const auto later = std::ranges::lower_bound(points_, time, {}, &Point::reached_by);
    return later == points_.begin() ? SeqNum() : std::prev(later)->value;
  }

  // Null if it has none.
  const Point* first_above(SeqNum value) const {
    const auto point = std::ranges::upper_bound(points_, value, {}, &Point::value);
    return point == points_.end() ? nullptr : &*point;
  }

 private:
  std::deque<Point> points_;
};

}  // namespace metalog
