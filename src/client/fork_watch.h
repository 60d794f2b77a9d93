// A forked child that used its parent's connections would get others' answers, and take the parent's away.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

namespace boost::asio {
class io_context;
}

namespace metalog::client {

// Notices that the process is now a forked child, with no system call. It then gives the loop an epoll set
// and a timer of its own, and tells all the loop's watches. So does a program's own call of `notify_fork`.
class ForkWatch {
 public:
  ForkWatch(boost::asio::io_context& context, std::function<void()> on_fork);
  ForkWatch(const ForkWatch&) = delete;
  ~ForkWatch();

  bool is_inherited() const { return generation_ != forks.load(std::memory_order_relaxed); }
  // Must come before any use of the loop, whenever the program's own code has run.
  void check() {
    if (is_inherited()) renew_loop();
  }

 private:
  class Service;

  void renew_loop();

  static std::atomic<uint32_t> forks;

  Service& service_;
  std::function<void()> on_fork_;
  uint32_t generation_;
};

}  // namespace metalog::client
