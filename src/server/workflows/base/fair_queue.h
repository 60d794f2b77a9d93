// A queue in which keys take turns, and each key's items keep their order.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <optional>

#include "common/base/check.h"

namespace metalog::dispatcher {

template <class Item>
class FairQueue {
 public:
  using Key = uint32_t;

  size_t size() const { return size_; }

  void push(Key key, Item item) {
    ++size_;
    const auto [line, is_new] = lines_.try_emplace(key);
    if (is_new) turns_.push_back(key);
    line->second.push_back(std::move(item));
  }

  // Such items come before all others.
  void push_ahead(Item item) {
    ++size_;
    ahead_.push_back(std::move(item));
  }

  Item take() {
    CHECK(size_-- > 0 && !is_sweeping());
    if (!ahead_.empty()) {
      Item item = std::move(ahead_.front());
      ahead_.pop_front();
      return item;
    }
    std::list<Item>& line = lines_.at(turns_.front());
    Item item = std::move(line.front());
    line.pop_front();
    end_turn(line);
    return item;
  }

  // A sweep meets every item that the queue has now. None may be taken until it is over.
  void begin_sweep() {
    CHECK(!is_sweeping());
    unswept_lines_ = size_ > 0 ? turns_.size() + 1 : 0;
  }
  bool is_sweeping() const { return unswept_lines_ > 0; }

  // Erases the items that pass `test`, which must leave this queue alone. Each that it meets costs one of
  // `budget`. The line of those that are ahead comes last.
  void sweep(size_t& budget, const auto& test) {
    for (; unswept_lines_ > 0 && budget > 0; --unswept_lines_) {
      const bool has_key = unswept_lines_ > 1;
      std::list<Item>& line = has_key ? lines_.at(turns_.front()) : ahead_;
      auto item = cursor_.value_or(line.begin());
      for (; item != line.end() && budget > 0; --budget) {
        const bool goes = test(*item);
        size_ -= goes ? 1 : 0;
        item = goes ? line.erase(item) : std::next(item);
      }
      cursor_ = item == line.end() ? std::nullopt : std::optional(item);
      if (cursor_) return;
      if (has_key) end_turn(line);
    }
  }

 private:
  void end_turn(const std::list<Item>& line) {
    const Key key = turns_.front();
    turns_.pop_front();
    line.empty() ? void(lines_.erase(key)) : turns_.push_back(key);
  }

  // Every item may have a key of its own, and an empty deque takes over 500 bytes.
  boost::unordered_flat_map<Key, std::list<Item>> lines_;
  std::deque<Key> turns_;
  std::list<Item> ahead_;
  size_t size_ = 0;
  size_t unswept_lines_ = 0;
  std::optional<typename std::list<Item>::iterator> cursor_;  // In the first of those.
};

}  // namespace metalog::dispatcher
