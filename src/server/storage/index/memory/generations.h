// The ring leaves memory a generation at a time. Each is a few whole checkpoints, and its runs merge only
// with each other until it has left. So a run is either all in memory, and lookups pass over it, or all
// *cold*.
#pragma once

#include <vector>

#include "server/storage/index/memory/ring.h"

namespace metalog::tag_index {

class Generations {
 public:
  // They count from 1, in each boot.
  uint64_t oldest() const { return oldest_; }
  uint64_t newest() const { return oldest_ + begins_.size() - 1; }
  Number begin_of(uint64_t generation) const { return begins_[generation - oldest_]; }

  void open(Number begin) {
    begins_.push_back(begin);
    CHECK(begins_.size() < kShortIds / 2);
  }
  void drop_oldest() {
    CHECK(oldest_ < newest());
    ++oldest_;
    begins_.erase(begins_.begin());
  }

  // Names a generation in few bits. It is right as long as a node that got it while it was in memory is too.
  static uint8_t short_id(uint64_t generation) { return 1 + generation % kShortIds; }
  // False for zero.
  bool is_in_memory(uint8_t short_id) const {
    return short_id != 0 && (newest() + 1 - short_id) % kShortIds < begins_.size();
  }

 private:
  static constexpr uint64_t kShortIds = 64;

  uint64_t oldest_ = 1;
  std::vector<Number> begins_{1};
};

}  // namespace metalog::tag_index
