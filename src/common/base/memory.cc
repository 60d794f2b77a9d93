#include "common/base/memory.h"

#include <malloc.h>
#include <sys/mman.h>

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

void return_free_memory() {
#ifdef __GLIBC__
  malloc_trim(0);
#endif
}

}  // namespace metalog
