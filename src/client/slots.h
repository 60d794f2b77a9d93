// An array whose items never move. Its parts double in size, so a few items take little memory, and among
// thousands one is found without a cache miss.
#pragma once

#include <bit>
#include <vector>

namespace metalog::client {

template <class T>
class Slots {
 public:
  T& add() {
    if (std::has_single_bit(++size_)) parts_.emplace_back().reserve(size_);
    return parts_.back().emplace_back();
  }
  T& operator[](size_t index) {
    const size_t part = std::bit_width(index + 1) - 1;
    return parts_[part][index + 1 - (size_t{1} << part)];
  }
  size_t size() const { return size_; }

  // It leaves out those that `visit` adds.
  void for_each(auto visit) {
    for (size_t index = 0, count = size_; index < count; ++index) visit((*this)[index]);
  }

 private:
  std::vector<std::vector<T>> parts_;
  size_t size_ = 0;
};

}  // namespace metalog::client
