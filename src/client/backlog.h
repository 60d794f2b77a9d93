// The calls of a session that wait for room in its window, and the order in which they get it.
//
// They go in order while that serves them all in time. Once the oldest has used half of its time, some must
// fail, and in order all would be late. So the newest go first then, and also while a long backlog shrinks.
// Old ones then take only spare room, so calls are quick again as soon as a flood has ended.
#pragma once

#include <deque>
#include <optional>

#include "client/window.h"

namespace metalog::client {

class Backlog {
 public:
  explicit Backlog(const Window& window) : window_(window) {}

  bool empty() const { return calls_.empty(); }
  void add(uint64_t call, Time now, Time deadline);
  // The next that the window has room for. It may have ended since it was added. A call whose time is nearly
  // over is left to time out.
  std::optional<uint64_t> take_next(Time now);

  // A call that another's callback makes goes on with work that has begun, which would be wasted if the call
  // failed. So it may pass the backlog. Chains of calls earn those passes by ending, or else endless ones
  // would keep the window to themselves.
  void on_end_of_chain() {
    passes_ = std::min(passes_ + kPassesForEachChain, kPassesForEachChain * window_.size());
  }
  bool take_pass() {
    if (passes_ == 0) return false;
    --passes_;
    return true;
  }

 private:
  static constexpr size_t kPassesForEachChain = 7;

  struct Call {
    bool has_used_eighths(int count, Time now) const { return now - since >= (deadline - since) / 8 * count; }

    uint64_t number = 0;
    Time since;
    Time deadline;
  };

  void end_period(Time now);

  const Window& window_;
  std::deque<Call> calls_;
  size_t added_ = 0;  // These two count in this period.
  size_t taken_ = 0;
  Time period_ends_;
  bool is_draining_ = false;
  size_t newest_in_a_row_ = 0;
  size_t passes_ = 0;
};

}  // namespace metalog::client
