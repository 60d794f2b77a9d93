// How many of a backlog's jobs aren't due yet, in bounded memory. A job counts until the end of its second.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

namespace metalog::objects {

class DueCounts {
 public:
  static constexpr uint64_t kPrecisionMs = 1000;
  static constexpr size_t kMostKept = 4096;

  static bool is_later(uint64_t due_ms, uint64_t unix_ms) { return second_of(due_ms) >= second_of(unix_ms); }

  void add(uint64_t due_ms) {
    ++later_;
    if (second_of(due_ms) >= cut_at_) return;
    ++by_second_[second_of(due_ms)];
    if (by_second_.size() <= kMostKept) return;
    cut_at_ = by_second_.extract(std::prev(by_second_.end())).key();
  }
  void drop_due(uint64_t unix_ms) {
    for (; !by_second_.empty() && by_second_.begin()->first < second_of(unix_ms);
         by_second_.erase(by_second_.begin()))
      later_ -= by_second_.begin()->second;
  }
  // Jobs for which it had no room are due, so a new one must be given the backlog.
  bool is_used_up(uint64_t unix_ms) const { return cut_at_ < second_of(unix_ms); }
  // As of the last `drop_due`.
  uint64_t later() const { return later_; }

 private:
  static uint64_t second_of(uint64_t ms) { return ms / kPrecisionMs; }

  std::map<uint64_t, uint64_t> by_second_;
  uint64_t cut_at_ = UINT64_MAX;  // This second and later ones found no room.
  uint64_t later_ = 0;
};

}  // namespace metalog::objects
