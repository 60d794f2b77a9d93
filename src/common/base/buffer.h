// Views of bytes, and a growable buffer that doesn't zero what it is about to be given.
#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <memory>
#include <string_view>
#include <utility>

namespace metalog {

static_assert(std::endian::native == std::endian::little, "every format is little-endian");

using Bytes = std::string_view;

template <class T>
T load(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(char* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  // Adds `count` unset bytes and returns the first. Earlier pointers and views may then dangle.
  char* extend(size_t count) {
    if (count > capacity_ - size_) grow(size_ + count);
    return data_.get() + std::exchange(size_, size_ + count);
  }
  void append(Bytes bytes) {
    if (!bytes.empty()) std::memcpy(extend(bytes.size()), bytes.data(), bytes.size());
  }
  void shrink_to(size_t size) { size_ = size; }
  void drop_front(size_t count);
  void clear() { size_ = 0; }
  // For one of many buffers, each of which is large only now and then.
  void clear_and_shrink() {
    constexpr size_t kKeptBytes = 64 * 1024;
    capacity_ > kKeptBytes ? void(*this = Buffer()) : clear();
  }

  char* data() { return data_.get(); }
  Bytes view() const { return {data_.get(), size_}; }
  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }

 private:
  void grow(size_t needed);

  std::unique_ptr<char[]> data_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace metalog
