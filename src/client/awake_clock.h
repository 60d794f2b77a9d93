// The time by which a session's timeouts go, and their alarm.
#pragma once

#include <algorithm>

#include "client/alarm.h"

namespace metalog::client {

// While the loop is blocked or the process is frozen, nothing is sent or read, and that says nothing about
// the cluster. So this clock stands still from when its alarm is overdue until that has rung.
class AwakeClock {
 public:
  AwakeClock(boost::asio::io_context& context, std::function<void()> ring)
      : alarm_(context, [this, ring = std::move(ring)] {
          read();
          due_ = kNever;
          ring();
        }) {}

  Time read() {
    const Time real = clock_now();
    now_ = real - stalled_;
    if (now_ - kSlack > due_) {
      now_ = std::max(due_ + kSlack, real_ - stalled_);
      stalled_ = real - now_;
    }
    real_ = real;
    return now_;
  }
  Time last_read() const { return now_; }
  // The real time of the last reading.
  Time real() const { return real_; }

  void ring_by(Time time) {
    if (time >= due_) return;
    due_ = time;
    alarm_.ring_by(time + stalled_);
  }
  // A stall shows only from the alarm on. With the alarm halfway, half the time that is left survives it.
  void ring_towards(Time deadline) {
    if (deadline != kNever) ring_by(std::min(deadline, now_ + std::max((deadline - now_) / 2, kSlack)));
  }

 private:
  // An alarm that rings no later than this is on time.
  static constexpr Duration kSlack = 10ms;

  Alarm alarm_;
  Time due_ = kNever;
  Time now_;
  Time real_;
  Duration stalled_{};
};

}  // namespace metalog::client
