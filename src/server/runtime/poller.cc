#include "server/runtime/poller.h"

#include <algorithm>

namespace metalog {
namespace {

// A loop may have hundreds of rings, and only the busy ones are worth a look in every turn.
constexpr Duration kFollowedFor = 3ms;

}  // namespace

Poller::Poller() : epoll_(essential(epoll_create1(EPOLL_CLOEXEC))), events_(1024) {}

Status Poller::watch(int fd, uint64_t key, uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = key}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event) == 0) return {};
  if (errno == ENOENT && epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0) return {};
  return system_failure("can't watch a socket");
}

void Poller::forget(int fd) { epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr); }

void Poller::follow(const std::shared_ptr<wire::Rings>& rings, uint64_t key) {
  if (std::exchange(rings->is_followed, true)) return;
  rings->want_bell(false);
  followed_.push_back({rings, key, monotonic_now()});
}

std::span<const epoll_event> Poller::wait(Time deadline) {
  const Time now = monotonic_now();
  std::erase_if(followed_, [](const Followed& one) { return one.rings->is_closed(); });
  count_ = wait_for_descriptors(now, deadline > now && may_sleep() ? deadline : now);
  add_ring_events(now);
  return {events_.data(), count_};
}

// In passes, so that the rings' cache misses overlap.
bool Poller::may_sleep() {
  if (std::ranges::any_of(followed_, [](const Followed& one) { return one.rings->has_input(); }))
    return false;
  for (const Followed& one : followed_) one.rings->want_bell(true);
  return std::ranges::all_of(followed_, [](const Followed& one) { return one.rings->may_await_bell(); });
}

void Poller::add_ring_events(Time now) {
  for (Followed& one : followed_) one.heard_at = one.rings->has_input() ? now : one.heard_at;
  std::erase_if(followed_, [&](const Followed& one) {
    one.rings->is_followed = now - one.heard_at < kFollowedFor || !one.rings->may_await_bell();
    return !one.rings->is_followed;
  });
  events_.resize(std::max(events_.size(), count_ + followed_.size()));
  for (const auto& [rings, key, heard_at] : followed_) {
    rings->want_bell(false);
    if (!rings->has_input()) continue;
    rings->prefetch_input();
    events_[count_++] = {.events = kRingEvent, .data = {.u64 = key}};
  }
}

size_t Poller::wait_for_descriptors(Time now, Time deadline) {
  // Otherwise thousands of busy clients would push the other nodes' messages out of most turns.
  if (count_ == events_.size()) events_.resize(2 * events_.size());
  const int room = static_cast<int>(events_.size());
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
  return std::max(count, 0);
}

}  // namespace metalog
