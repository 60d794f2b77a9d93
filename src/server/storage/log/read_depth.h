// How many reads may be in flight while the log is writing. A write waits behind the reads that the disk
// already has, so the depth grows while it holds reads back and writes stay quick, and halves when they slow.
// journal/depth-of-reads.md has the measurements.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/types.h"

namespace metalog::wal {

class ReadDepth {
 public:
  static constexpr size_t kLeast = 12;
  static constexpr size_t kMost = 128;

  size_t get() const { return depth_; }
  void note_held_back() { has_held_back_ = true; }

  void note_write(Duration took) {
    recent_ += (took - recent_) / 8;
    // Only writes beside few reads show what the disk needs by itself.
    if (depth_ == kLeast) calm_ += (took - calm_) / 64;
    if (++writes_ % kWritesInARound != 0) return;
    const bool has_held_back = std::exchange(has_held_back_, false);
    if (recent_ > 2 * calm_ + kSlack) {
      depth_ = std::max(depth_ / 2, kLeast);
    } else {
      depth_ = has_held_back ? std::min(depth_ + 4, kMost) : std::max(depth_ - 1, kLeast);
    }
  }

 private:
  static constexpr size_t kWritesInARound = 8;
  static constexpr Duration kSlack = 500us;

  size_t depth_ = kLeast;
  size_t writes_ = 0;
  bool has_held_back_ = false;
  Duration recent_{};
  Duration calm_{};
};

}  // namespace metalog::wal
