// Advice about memory. Most of a busy loop's time goes on cache and TLB misses.
#pragma once

#include <cstddef>
#include <cstdint>

namespace metalog {

inline constexpr size_t kCacheLineBytes = 64;

// Any address will do, null too.
inline void prefetch_memory(const void* memory, size_t size_bytes = 1) {
  for (size_t at = 0; at < size_bytes; at += kCacheLineBytes) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): adding to a null pointer is undefined.
    __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(memory) + at));
  }
  asm volatile("");  // Or g++ takes this for a function without effect, and drops the call.
}

// For large memory that is read at random, before it is touched. Only advice. On a virtual machine the
// first touch of a huge page can take milliseconds.
void advise_huge_pages(void* memory, size_t size_bytes);
// The same, and then touches every page, which may zero some bytes. It is slow, so it is for a job.
void populate_huge_pages(void* memory, size_t size_bytes);
// The same advice for the first megabytes that a new thread allocates, which hold its slots and buffers.
void advise_huge_heap();

// Gives the system the pages that lie wholly in this part of an allocation. Their content is lost.
void return_pages(void* memory, size_t size_bytes);
// The allocator keeps what is freed in the middle of its heap. This hands that to the system, in some
// milliseconds.
void return_free_memory();

}  // namespace metalog
