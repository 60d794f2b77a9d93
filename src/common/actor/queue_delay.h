// How long what comes to a loop waits there before it is served.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/types.h"

namespace metalog {

class QueueDelay {
 public:
  // Drivers call it after each turn. A turn has `drained` if it took all that had arrived when it began.
  // Nobody knows when that was, but a turn that begins after it was due shows a wait for the CPU.
  void end_turn(Time began, Time ended, bool drained, Time next_due) {
    const Time since = std::min(began, wanted_since_);
    wanted_since_ = drained ? std::max(next_due, ended) : since;
    earlier_ = std::exchange(last_, ended - since);
  }

  // A message waits for one turn and is served in the next. A single long turn, as after a pause of the
  // process, leaves no queue, so only the shorter of the last two counts.
  Duration get() const { return 2 * std::min(earlier_, last_); }

 private:
  Time wanted_since_ = kNever;
  Duration earlier_{};
  Duration last_{};
};

}  // namespace metalog
