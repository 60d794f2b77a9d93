// A queue in which keys take turns, and each key's items keep their order.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>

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
    CHECK(size_-- > 0);
    if (!ahead_.empty()) {
      Item item = std::move(ahead_.front());
      ahead_.pop_front();
      return item;
    }
    const auto line = lines_.find(turns_.front());
    Item item = std::move(line->second.front());
    line->second.pop_front();
    line->second.empty() ? void(lines_.erase(line)) : turns_.push_back(line->first);
    turns_.pop_front();
    return item;
  }

  void erase_if(const auto& test) {
    size_ -= ahead_.remove_if(test);
    std::erase_if(turns_, [&](Key key) {
      size_ -= lines_.at(key).remove_if(test);
      return lines_.at(key).empty() && lines_.erase(key) == 1;
    });
  }

 private:
  // Every item may have a key of its own, and an empty deque takes over 500 bytes.
  boost::unordered_flat_map<Key, std::list<Item>> lines_;
  std::deque<Key> turns_;
  std::list<Item> ahead_;
  size_t size_ = 0;
};

}  // namespace metalog::dispatcher
