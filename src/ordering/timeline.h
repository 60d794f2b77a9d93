// Which records are how old, for retention by age. Marks thin out as they age, so a few hundred cover
// decades, and an answer is short by at most 100 ms and 3% of the age.
#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace metalog {

struct Timeline {
  // No record up to `tail` is younger than `time_ms`.
  struct Mark {
    uint64_t time_ms = 0;
    SeqNum tail;
  };

  // `mark` describes the log just before a cut at `now_ms`.
  void note(Mark mark, uint64_t now_ms) {
    constexpr uint64_t kGrainMs = 100;
    if (now_ms / kGrainMs <= mark.time_ms / kGrainMs) return;
    marks.push_back(mark);
    size_t kept = 1;
    for (size_t i = 1; i < marks.size(); ++i) {
      const bool crowded = i + 1 < marks.size() && marks[i + 1].time_ms - marks[kept - 1].time_ms <
                                                       (now_ms - marks[i + 1].time_ms) / 32;
      if (!crowded) marks[kept++] = marks[i];
    }
    marks.resize(kept);
  }

  SeqNum last_by(uint64_t time_ms) const {
    const auto later = std::ranges::upper_bound(marks, time_ms, {}, &Mark::time_ms);
    return later == marks.begin() ? SeqNum() : std::prev(later)->tail;
  }

  std::vector<Mark> marks;
};

}  // namespace metalog
