// Which records are how old, for retention by age. Times are those of State::served_ms. Marks thin out as
// they age, so a few hundred cover decades, and the thinning makes an answer short by at most 3% of the age.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/types.h"

namespace metalog {

struct Timeline {
  // No record up to `tail` is younger than `time_ms`.
  struct Point {
    uint64_t time_ms = 0;
    SeqNum tail;
  };

  // Neither field is below the last mark's.
  void add(Point point) {
    if (point.tail == (points.empty() ? SeqNum() : points.back().tail)) return;
    points.push_back(point);
    size_t kept = 1;
    for (size_t i = 1; i < points.size(); ++i) {
      const bool crowded = i + 1 < points.size() && points[i + 1].time_ms - points[kept - 1].time_ms <
                                                        (point.time_ms - points[i + 1].time_ms) / 32;
      if (!crowded) points[kept++] = points[i];
    }
    points.resize(kept);
  }

  // Marks that lie in the future count as made at `now_ms`.
  void clamp(uint64_t now_ms) {
    for (Point& point : points) point.time_ms = std::min(point.time_ms, now_ms);
  }

  SeqNum last_by(uint64_t time_ms) const {
    const auto later = std::ranges::upper_bound(points, time_ms, {}, &Point::time_ms);
    return later == points.begin() ? SeqNum() : std::prev(later)->tail;
  }

  std::vector<Point> points;
};

}  // namespace metalog
