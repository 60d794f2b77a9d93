// Requests that wait for a fence, in the order of their tickets.
#pragma once

#include <algorithm>
#include <vector>

#include "server/engine/slots.h"
#include "server/ordering/feed.h"

namespace metalog::engine {

class FenceQueue {
 public:
  explicit FenceQueue(Feed& feed) : feed_(feed) {}

  void add(Token token) {
    const FenceTicket ticket = feed_.request_fence();
    CHECK(ticket > feed_.fenced());  // A fence that has passed may predate the request.
    waiting_.push_back({ticket, token});
  }
  // Calls `pass` for each request whose fence has come. It may add. Each of `prepare` sees a request a little
  // earlier than the next does, to prefetch for it.
  template <class T, class Pass, class... Prepare>
  void drain(Slots<T>& slots, Pass pass, Prepare... prepare) {
    const auto is_due = [&](const Waiting& waiting) { return waiting.ticket <= feed_.fenced(); };
    const auto due = static_cast<size_t>(std::ranges::partition_point(waiting_, is_due) - waiting_.begin());
    for (size_t begin = 0; begin < due; begin += kGroup) {
      const size_t end = std::min(begin + kGroup, due);
      const auto for_group = [&](auto visit) {
        for (size_t i = begin; i < end; ++i) {
          if (T* request = slots.find(waiting_[i].token)) visit(*request);
        }
      };
      for (size_t i = end; i < std::min(end + kGroup, due); ++i) slots.prefetch_slot(waiting_[i].token);
      (for_group(prepare), ...);
      for_group(pass);
    }
    waiting_.erase(waiting_.begin(), waiting_.begin() + static_cast<ptrdiff_t>(due));
    // While no fence comes, requests time out and leave their tokens behind.
    if (waiting_.size() > 2 * slots.size() + 1024) {
      std::erase_if(waiting_, [&](const Waiting& waiting) { return slots.find(waiting.token) == nullptr; });
    }
  }

 private:
  static constexpr size_t kGroup = 16;

  struct Waiting {
    FenceTicket ticket;
    Token token = 0;
  };

  Feed& feed_;
  std::vector<Waiting> waiting_;
};

}  // namespace metalog::engine
