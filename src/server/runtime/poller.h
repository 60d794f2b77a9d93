// Waits for file descriptors (epoll, level-triggered). Closing one stops the watch.
#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "server/runtime/system.h"

namespace metalog {

class Poller {
 public:
  Poller();

  // Adds the descriptor, or changes what it is watched for. Its events carry `key`.
  Status watch(int fd, uint64_t key, uint32_t events = EPOLLIN);
  void forget(int fd);
  // Returns at the first event or at the deadline, and sometimes earlier with none.
  std::span<const epoll_event> wait(Time deadline);
  // When the last wait began, if it returned every event that there was, and otherwise long ago. A descriptor
  // that it didn't report had no event at some moment since then.
  Time saw_all_since() const { return saw_all_since_; }

 private:
  Fd epoll_;
  std::vector<epoll_event> events_;
  size_t last_count_ = 0;
  Time saw_all_since_{};
  bool fine_timeouts_ = true;
};

}  // namespace metalog
