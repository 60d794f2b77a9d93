// Decides whether an engine takes hints. They cost it in proportion to the whole log's rate, and save fetches
// in proportion to its own, so one engine among hundreds is better off without. Answers are the same.
#pragma once

#include "common/base/types.h"

namespace metalog::engine {

class HintDemand {
 public:
  // With zero, only blocking reads bring hints.
  explicit HintDemand(uint32_t records_per_read) : records_per_read_(records_per_read) {}

  // Without hints, every cut of its shard would wake a blocking read.
  void note_read(bool blocking) {
    ++reads_;
    if (blocking) waited_ = gains_ = true;
  }

  bool is_due(Time now) const { return now >= period_end_; }
  void review(Time now, SeqNum tail, bool has_waiters) {
    // The margin keeps an engine near the line from changing its mind in every period.
    const uint64_t affordable = (kFreeRecords + reads_ * records_per_read_) * (gains_ ? 5 : 4) / 4;
    gains_ = waited_ || has_waiters || (records_per_read_ > 0 && tail - period_tail_ <= affordable);
    period_end_ = now + kPeriod;
    period_tail_ = tail;
    reads_ = 0;
    waited_ = false;
  }

  bool gains() const { return gains_; }

 private:
  static constexpr Duration kPeriod = 500ms;
  // In a period. Hints for so few cost next to nothing.
  static constexpr uint64_t kFreeRecords = 10'000;

  const uint64_t records_per_read_;
  Time period_end_;
  SeqNum period_tail_;
  uint64_t reads_ = 0;
  bool waited_ = false;
  bool gains_ = true;
};

}  // namespace metalog::engine
