// A call takes several rounds of its thread, and a round serves every connection that is ready. So a crowd
// that keeps asking would make each call take seconds. Those in this queue go on only a few in each round.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/post.hpp>
#include <deque>
#include <functional>

namespace metalog::http {

class SlowQueue {
 public:
  void join(const boost::asio::any_io_executor& executor, std::function<void()> go_on) {
    waiting_.push_back(std::move(go_on));
    if (!std::exchange(moving_, true)) move_soon(executor);
  }

 private:
  static constexpr size_t kInARound = 16;

  void move_soon(const boost::asio::any_io_executor& executor) {
    boost::asio::post(executor, [this, executor] {
      for (size_t left = std::min(kInARound, waiting_.size()); left > 0; --left) {
        const std::function<void()> go_on = std::move(waiting_.front());
        waiting_.pop_front();
        go_on();
      }
      moving_ = !waiting_.empty();
      if (moving_) move_soon(executor);
    });
  }

  std::deque<std::function<void()>> waiting_;
  bool moving_ = false;
};

}  // namespace metalog::http
