// Which records are how old, for retention by age. Times are those of State::served_ms. Marks thin out as
// they age, so a few hundred cover decades, and the thinning makes an answer short by at most 3% of the age.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/types.h"

namespace metalog {

struct Timeline {
  // No record up to `tail` is younger than `time_ms`.
  struct Mark {
    uint64_t time_ms = 0;
    SeqNum tail;
  };

  // Neither field is below the last mark's.
  void add(Mark mark) {
    if (mark.tail == (marks.empty() ? SeqNum() : marks.back().tail)) return;
    marks.push_back(mark);
    size_t kept = 1;
    for (size_t i = 1; i < marks.size(); ++i) {
      const bool crowded = i + 1 < marks.size() && marks[i + 1].time_ms - marks[kept - 1].time_ms <
                                                       (mark.time_ms - marks[i + 1].time_ms) / 32;
      if (!crowded) marks[kept++] = marks[i];
    }
    marks.resize(kept);
  }

  // Marks that lie in the future count as made at `now_ms`.
  void clamp(uint64_t now_ms) {
    for (Mark& mark : marks) mark.time_ms = std::min(mark.time_ms, now_ms);
  }

  SeqNum last_by(uint64_t time_ms) const {
    const auto later = std::ranges::upper_bound(marks, time_ms, {}, &Mark::time_ms);
    return later == marks.begin() ? SeqNum() : std::prev(later)->tail;
  }

  std::vector<Mark> marks;
};

}  // namespace metalog
