// The earliest due time among a backlog's jobs, which join at its end and leave at its beginning. A job that
// was put later may be due sooner, so the first one doesn't tell.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

namespace metalog::objects {

class EarliestDue {
 public:
  static constexpr uint64_t kPrecisionMs = 1000;  // Once jobs have left, the time may be this much too early.
  static constexpr size_t kMostKept = 4096;

  // In the order of their numbers.
  void add(uint64_t seq, uint64_t due_ms) {
    for (; !kept_.empty() && kept_.back().due_ms >= due_ms; kept_.pop_back()) is_cut_ = false;
    if (is_cut_) return;
    if (!kept_.empty() && due_ms - kept_.back().due_ms < kPrecisionMs) return void(kept_.back().seq = seq);
    is_cut_ = kept_.size() == kMostKept;
    if (!is_cut_) kept_.push_back({seq, due_ms});
  }
  void drop_upto(uint64_t seq) {
    while (!kept_.empty() && kept_.front().seq <= seq) kept_.pop_front();
  }
  // All that it had room for have left, so a new one must be given the backlog.
  bool is_used_up() const { return is_cut_ && kept_.empty(); }
  std::optional<uint64_t> due_ms() const {
    return kept_.empty() ? std::nullopt : std::optional(kept_.front().due_ms);
  }

 private:
  struct Job {
    uint64_t seq = 0;
    uint64_t due_ms = 0;
  };

  std::deque<Job> kept_;  // Each is due before all the jobs that follow it.
  bool is_cut_ = false;   // Later jobs found no room.
};

}  // namespace metalog::objects
