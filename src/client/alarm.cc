#include "client/alarm.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

namespace metalog::client {

struct Alarm::State {
  State(boost::asio::io_context& context, std::function<void()> on_ring)
      : timer(context), ring(std::move(on_ring)) {}

  boost::asio::steady_timer timer;
  std::function<void()> ring;
  Time due = kNever;
};

Alarm::Alarm(boost::asio::io_context& context, std::function<void()> ring)
    : state_(std::make_shared<State>(context, std::move(ring))) {}

Alarm::~Alarm() = default;

void Alarm::ring_by(Time time) {
  if (time >= state_->due) return;
  state_->due = time;
  state_->timer.expires_at(time);
  state_->timer.async_wait([weak = std::weak_ptr(state_)](const boost::system::error_code& cancelled) {
    const auto state = weak.lock();
    if (cancelled || !state) return;
    state->due = kNever;
    state->ring();
  });
}

}  // namespace metalog::client
