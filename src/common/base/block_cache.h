// Keeps a thread's freed blocks for its next allocations. The C library keeps only seven of each size, so a
// thread that begins hundreds of calls and then ends them spends a fifth of its time there
// (journal/cheaper-objects.md). It works only in a program whose `operator new` asks it, as `metalog`'s does.
#pragma once

#include <array>
#include <cstdlib>
#include <new>
#include <utility>

namespace metalog {

// It serves the thread that makes it, for as long as it lives.
class BlockCache {
 public:
  BlockCache() { of_this_thread = this; }
  BlockCache(const BlockCache&) = delete;
  BlockCache& operator=(const BlockCache&) = delete;
  ~BlockCache() {
    of_this_thread = nullptr;
    empty();
  }

  // Any thread may free a block, also with `std::free`. Null if there is no memory.
  static void* allocate(size_t size_bytes) {
    if (size_bytes > kMostBlockBytes) return std::malloc(size_bytes);
    const size_t kind = kind_of(size_bytes);
    BlockCache* const cache = of_this_thread;
    if (cache == nullptr || cache->free_[kind] == nullptr) return std::malloc(bytes_of(kind));
    cache->free_bytes_ -= bytes_of(kind);
    return std::exchange(cache->free_[kind], cache->free_[kind]->next);
  }

  static void release(void* block, size_t size_bytes) {
    BlockCache* const cache = of_this_thread;
    if (cache == nullptr || size_bytes > kMostBlockBytes || block == nullptr) return std::free(block);
    // Otherwise sizes that are no longer in use could keep all the room.
    if (cache->free_bytes_ > kMostFreeBytes) cache->empty();
    const size_t kind = kind_of(size_bytes);
    cache->free_bytes_ += bytes_of(kind);
    cache->free_[kind] = new (block) Free{cache->free_[kind]};
  }

 private:
  struct Free {
    Free* next = nullptr;
  };

  // These are the C library's own sizes, so the rounding wastes nothing.
  static constexpr size_t kind_of(size_t size_bytes) { return (size_bytes + 7) / 16; }
  static constexpr size_t bytes_of(size_t kind) { return 16 * kind + 8; }
  static constexpr size_t kKinds = 256;
  static constexpr size_t kMostBlockBytes = 16 * (kKinds - 1) + 8;
  static constexpr size_t kMostFreeBytes = size_t{8} << 20;

  void empty() {
    for (Free*& first : free_) {
      while (first != nullptr) std::free(std::exchange(first, first->next));
    }
    free_bytes_ = 0;
  }

  static constinit inline thread_local BlockCache* of_this_thread = nullptr;

  std::array<Free*, kKinds> free_{};
  size_t free_bytes_ = 0;
};

}  // namespace metalog
