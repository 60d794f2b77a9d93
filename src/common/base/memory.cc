#include "common/base/memory.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdlib>
#include <memory>

namespace metalog {
namespace {

constexpr size_t kPageBytes = 4096;

}  // namespace

void advise_huge_pages(void* memory, size_t size_bytes) {
  if (std::align(kPageBytes, kPageBytes, memory, size_bytes) == nullptr) return;
  madvise(memory, size_bytes / kPageBytes * kPageBytes, MADV_HUGEPAGE);
}

void populate_huge_pages(void* memory, size_t size_bytes) {
  advise_huge_pages(memory, size_bytes);
  for (size_t at = 0; at < size_bytes; at += kPageBytes) static_cast<char*>(memory)[at] = 0;
}

// The first block is mapped by itself, and freeing it teaches glibc to take such blocks from the heap and to
// keep them. The second is then the front of the thread's heap, from which its next allocations are cut.
void advise_huge_heap() {
  constexpr size_t kAdvisedBytes = size_t{12} << 20;
  for (int block = 0; block < 2; ++block) {
    void* const memory = std::malloc(kAdvisedBytes);
    if (memory != nullptr) advise_huge_pages(memory, kAdvisedBytes);
    std::free(memory);
  }
}

void return_pages(void* memory, size_t size_bytes) {
  if (std::align(kPageBytes, kPageBytes, memory, size_bytes) == nullptr) return;
  madvise(memory, size_bytes / kPageBytes * kPageBytes, MADV_DONTNEED);
}

void return_free_memory() {
#ifdef __GLIBC__
  malloc_trim(0);
#endif
}

}  // namespace metalog
