// One timer for many deadlines: it rings at the earliest that it has been given since it last rang.
#pragma once

#include <functional>
#include <memory>

#include "common/base/types.h"

namespace boost::asio {
class io_context;
}

namespace metalog::client {

inline Time clock_now() { return std::chrono::steady_clock::now(); }

class Alarm {
 public:
  // `ring` is not called once the alarm is gone.
  Alarm(boost::asio::io_context& context, std::function<void()> ring);
  ~Alarm();

  void ring_by(Time time);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace metalog::client
