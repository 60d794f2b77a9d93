// A queue for each key. The keys take turns, so a long queue delays no other key's items by more than one.
#pragma once

#include <deque>
#include <map>

#include "common/base/check.h"

namespace metalog {

// A Queue is like a std::deque.
template <class Key, class Queue>
class RoundRobin {
 public:
  bool empty() const { return queues_.empty(); }
  // The caller must not leave it empty.
  Queue& operator[](Key key) { return queues_[key]; }
  // Null if the key has no items.
  const Queue* find(Key key) const {
    const auto found = queues_.find(key);
    return found == queues_.end() ? nullptr : &found->second;
  }

  // Calls `take(key, queue)` for the key whose turn it is. If that returns true, the queue's first item is
  // removed and the turn passes on.
  template <class Take>
  bool serve(Take take) {
    CHECK(!empty());
    auto next = queues_.upper_bound(served_);
    if (next == queues_.end()) next = queues_.begin();
    if (!take(next->first, next->second)) return false;
    served_ = next->first;
    next->second.pop_front();
    if (next->second.empty()) queues_.erase(next);
    return true;
  }

  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& [key, queue] : queues_) {
      for (const auto& item : queue) visit(item);
    }
  }

  // Returns how many items it has removed.
  template <class Predicate>
  size_t erase_if(Predicate is_unwanted) {
    size_t count = 0;
    for (auto& [key, queue] : queues_) count += std::erase_if(queue, is_unwanted);
    std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
    return count;
  }

 private:
  std::map<Key, Queue> queues_;
  Key served_{};
};

}  // namespace metalog
