// A zeroed array of fixed size that costs memory only where it is touched.
#pragma once

#include <cstddef>
#include <cstdint>

namespace metalog::tag_index {

class LazyMemory {
 public:
  explicit LazyMemory(size_t size_bytes);
  LazyMemory(const LazyMemory&) = delete;
  LazyMemory& operator=(const LazyMemory&) = delete;
  ~LazyMemory();

  void* data() const { return data_; }
  // Faults the first bytes in now, as huge pages if it can. It may zero some of them.
  void populate(size_t size_bytes = SIZE_MAX);
  // The same for a part that may be in use meanwhile, so it changes no byte. It is only advice.
  void fault_in(size_t offset, size_t size_bytes) const;
  void zero();

 private:
  size_t size_bytes_;
  void* data_;
};

template <class T>
class LazyArray : public LazyMemory {
 public:
  explicit LazyArray(size_t count) : LazyMemory(count * sizeof(T)) {}

  T& operator[](size_t index) { return static_cast<T*>(data())[index]; }
  const T& operator[](size_t index) const { return static_cast<const T*>(data())[index]; }
};

}  // namespace metalog::tag_index
