// Waits for file descriptors (epoll, level-triggered), and for the rings beside them. Closing one stops the
// watch.
#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "common/wire/rings.h"
#include "server/runtime/system.h"

namespace metalog {

class Poller {
 public:
  // All that an event says if only a followed ring has input, and its socket need not be read.
  static constexpr uint32_t kRingEvent = EPOLLMSG;

  Poller();

  // Adds the descriptor, or changes what it is watched for. Its events carry `key`.
  Status watch(int fd, uint64_t key, uint32_t events = EPOLLIN);
  void forget(int fd);
  // Has each wait look at the rings, and ask for their bell only while it sleeps. That ends when they have
  // been quiet for a moment. Their socket must be watched.
  void follow(const std::shared_ptr<wire::Rings>& rings, uint64_t key);
  // Returns at the first event or at the deadline, and sometimes earlier with none.
  std::span<const epoll_event> wait(Time deadline);
  // When the last wait began, if it returned every event that there was, and otherwise long ago. A descriptor
  // that it didn't report had no event at some moment since then.
  Time saw_all_since() const { return saw_all_since_; }

 private:
  struct Followed {
    std::shared_ptr<wire::Rings> rings;
    uint64_t key = 0;
    Time heard_at;
  };

  // Asks the rings for their bells. False if one has input, since none may come for that.
  bool may_sleep();
  size_t wait_for_descriptors(Time now, Time deadline);
  void add_ring_events(Time now);

  Fd epoll_;
  std::vector<Followed> followed_;
  std::vector<epoll_event> events_;
  size_t count_ = 0;  // Of `events_`, in the last wait.
  Time saw_all_since_{};
  bool fine_timeouts_ = true;
};

}  // namespace metalog
