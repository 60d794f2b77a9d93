// Lets the program's threads have a BlockCache.
#include "common/base/block_cache.h"

void* operator new(size_t size_bytes) {
  void* const block = metalog::BlockCache::allocate(size_bytes);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept { std::free(block); }
void operator delete(void* block, size_t size_bytes) noexcept {
  metalog::BlockCache::release(block, size_bytes);
}
