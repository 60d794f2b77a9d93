#include "client/fork_watch.h"

#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <set>

#include "common/base/check.h"

namespace metalog::client {

namespace asio = boost::asio;

std::atomic<uint32_t> ForkWatch::forks = 0;

class ForkWatch::Service final : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit Service(asio::io_context& context) : service(context) {
    static const int kError = pthread_atfork(nullptr, nullptr, [] { ++forks; });
    CHECK(kError == 0);
    // Closing a socket before the reactor has its own epoll set would take it out of the parent's. Older
    // services hear of a fork first, and a timer brings the reactor into being.
    const asio::steady_timer timer(context);
  }

  std::set<ForkWatch*> watches;
  uint32_t generation = forks;

 private:
  void notify_fork(asio::io_context::fork_event event) override {
    if (event != asio::io_context::fork_child) return;
    generation = forks;
    for (ForkWatch* watch : watches) {
      watch->generation_ = generation;
      watch->on_fork_();
    }
  }
};

ForkWatch::ForkWatch(asio::io_context& context, std::function<void()> on_fork)
    : service_(asio::use_service<Service>(context)),
      on_fork_(std::move(on_fork)),
      generation_(service_.generation) {
  service_.watches.insert(this);
}

ForkWatch::~ForkWatch() { service_.watches.erase(this); }

void ForkWatch::renew_loop() {
  service_.get_io_context().notify_fork(asio::io_context::fork_child);
  CHECK(!is_inherited());
}

}  // namespace metalog::client
