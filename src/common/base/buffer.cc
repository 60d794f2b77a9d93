#include "common/base/buffer.h"

#include <algorithm>

namespace metalog {

void Buffer::drop_front(size_t count) {
  size_ -= count;
  if (count > 0 && size_ > 0) std::memmove(data_.get(), data_.get() + count, size_);
}

void Buffer::grow(size_t needed) {
  capacity_ = std::max({needed, 2 * capacity_, size_t{64}});
  auto larger = std::make_unique_for_overwrite<char[]>(capacity_);
  if (size_ > 0) std::memcpy(larger.get(), data_.get(), size_);
  data_ = std::move(larger);
}

}  // namespace metalog
