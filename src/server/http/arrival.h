// Dates what comes out of a socket by when that was last seen empty. After a pause of the process, a request
// that its caller has long given up must not pass for a new one.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "server/runtime/socket.h"

namespace metalog::http {

// Asio doesn't say when it has polled its sockets, but it does so before each tick of a timer.
class PollClock {
 public:
  explicit PollClock(boost::asio::io_context& context) : timer_(context) {}

  // Makes `polled_since` pass this moment soon. An idle clock then stops.
  void wind() {
    wanted_ = monotonic_now();
    if (!std::exchange(ticking_, true)) await_tick();
  }
  // A read that began before this time, and hasn't ended, found its socket empty since then.
  Time polled_since() const { return polled_since_; }

 private:
  static constexpr Duration kTick = 5ms;

  void await_tick() {
    timer_.expires_after(kTick);
    timer_.async_wait([this](boost::system::error_code error) {
      if (error) return;
      // A timer may overtake the sockets that were ready with it, but not twice.
      polled_since_ = std::exchange(previous_tick_, std::exchange(last_tick_, monotonic_now()));
      ticking_ = polled_since_ <= wanted_;
      if (ticking_) await_tick();
    });
  }

  boost::asio::steady_timer timer_;
  bool ticking_ = false;
  Time wanted_{};
  Time last_tick_{};
  Time previous_tick_{};
  Time polled_since_{};
};

// When the listener was last seen with no connection waiting. Any thread may look.
class ListenerWatch {
 public:
  explicit ListenerWatch(int listener) : listener_(listener) {}

  void look() {
    const Time now = monotonic_now();
    if (!is_readable(listener_)) empty_at_ = now;
  }
  // A connection that is accepted after this call was made after this time.
  Time empty_at() const { return empty_at_; }

 private:
  const int listener_;
  std::atomic<Time> empty_at_ = monotonic_now();
};

class Arrival {
 public:
  Arrival(PollClock& clock, Time after) : clock_(clock), after_(after) {}

  // Whatever is read next arrived after this time.
  Time after() const { return after_; }
  void look_at(int socket) {
    const Time now = monotonic_now();
    if (!is_readable(socket)) after_ = now;
  }
  // An idle socket was seen empty long ago. The kernel knows better, but only of its newest bytes, so call
  // this only if all that was read belongs to the request.
  void ask_kernel(int socket) {
    const Time received = before_last_receipt(socket);
    if (!is_readable(socket)) after_ = std::max(after_, received);
  }
  void begin_wait() {
    waiting_since_ = monotonic_now();
    clock_.wind();
  }
  void end_wait() {
    if (clock_.polled_since() > waiting_since_) after_ = std::max(after_, clock_.polled_since());
  }

 private:
  PollClock& clock_;
  Time after_;
  Time waiting_since_ = kNever;
};

}  // namespace metalog::http
