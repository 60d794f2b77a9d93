#include "server/runtime/poller.h"

#include <algorithm>

namespace metalog {

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)), events_(1024) { CHECK(epoll_); }

Status Poller::watch(int fd, uint64_t key, uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = key}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event) == 0) return {};
  if (errno == ENOENT && epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0) return {};
  return system_failure("can't watch a socket");
}

void Poller::forget(int fd) { epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr); }

std::span<const epoll_event> Poller::wait(Time deadline) {
  // Otherwise thousands of busy clients would push the other nodes' messages out of most turns.
  if (last_count_ == events_.size()) events_.resize(2 * events_.size());
  const int room = static_cast<int>(events_.size());
  const Time now = monotonic_now();
  const Duration left = std::clamp<Time>(deadline, now, now + 1h) - now;
  int count = 0;
  if (fine_timeouts_) {
    const timespec timeout = to_timespec(left);
    count =
        epoll_pwait2(epoll_.get(), events_.data(), room, deadline == kNever ? nullptr : &timeout, nullptr);
    // Kernels before 5.11 and some sandboxes lack the call.
    fine_timeouts_ = count >= 0 || errno == EINTR;
  } else {
    const auto left_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(left).count());
    count = epoll_wait(epoll_.get(), events_.data(), room, left_ms);
  }
  saw_all_since_ = count >= 0 && count < room ? now : Time();
  last_count_ = std::max(count, 0);
  return {events_.data(), last_count_};
}

}  // namespace metalog
