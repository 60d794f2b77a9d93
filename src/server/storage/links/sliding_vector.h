// A vector that mostly loses its items at the front, which costs no more than at the back.
#pragma once

#include <span>
#include <vector>

#include "common/base/check.h"

namespace metalog::storage {

template <class T>
class SlidingVector {
 public:
  std::span<T> items() { return std::span(items_).subspan(dropped_); }
  std::span<const T> items() const { return std::span(items_).subspan(dropped_); }
  size_t size() const { return items_.size() - dropped_; }

  void insert(size_t place, const T& item) { items_.insert(at(place), item); }
  void erase(size_t begin, size_t end) {
    CHECK(begin <= end && end <= size());
    if (begin > 0) return void(items_.erase(at(begin), at(end)));
    dropped_ += end;
    if (dropped_ < size()) return;
    items_.erase(items_.begin(), at(0));
    dropped_ = 0;
  }

 private:
  auto at(size_t place) { return items_.begin() + static_cast<ptrdiff_t>(dropped_ + place); }

  std::vector<T> items_;
  size_t dropped_ = 0;
};

}  // namespace metalog::storage
