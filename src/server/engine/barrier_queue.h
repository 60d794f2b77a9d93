// Requests that wait for a barrier.
#pragma once

#include <algorithm>
#include <vector>

#include "server/engine/slots.h"
#include "server/ordering/feed.h"

namespace metalog::engine {

class BarrierQueue {
 public:
  explicit BarrierQueue(Feed& feed) : feed_(feed) {}

  void add(Token token) { add(token, feed_.request_barrier()); }
  // For one that has its ticket already.
  void add(Token token, BarrierTicket ticket) {
    CHECK(ticket > feed_.passed_barrier());  // A barrier that has passed may predate the request.
    waiting_.push_back({ticket, token});
  }

  // Calls `pass` for each request whose barrier has come. It may add.
  template <class T, class Pass>
  void drain(Slots<T>& slots, Pass pass) {
    // While no barrier comes, requests time out and leave their tokens behind.
    if (waiting_.size() > 2 * slots.size() + 1024)
      std::erase_if(waiting_, [&](const Waiting& waiting) { return slots.find(waiting.token) == nullptr; });
    if (std::exchange(drained_, feed_.passed_barrier()) == feed_.passed_barrier()) return;
    due_.clear();
    std::erase_if(waiting_, [&](const Waiting& waiting) {
      if (waiting.ticket <= drained_) due_.push_back(waiting.token);
      return waiting.ticket <= drained_;
    });
    for (size_t i = 0; i < due_.size(); ++i) {
      if (i + kAhead < due_.size()) slots.prefetch_slot(due_[i + kAhead]);
      if (T* request = slots.find(due_[i])) pass(*request);
    }
  }

 private:
  static constexpr size_t kAhead = 4;

  struct Waiting {
    BarrierTicket ticket;
    Token token = 0;
  };

  Feed& feed_;
  BarrierTicket drained_;
  std::vector<Waiting> waiting_;
  std::vector<Token> due_;
};

}  // namespace metalog::engine
