#include "work/allocations.h"

#include <cstdlib>
#include <new>

namespace {

thread_local uint64_t allocations = 0;

}  // namespace

// Both forms are replaced, since a sanitizer has its own of each, and checks that they match the deletes.
void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  ++allocations;
  return std::malloc(size == 0 ? 1 : size);
}

void* operator new(size_t size) {
  if (void* memory = operator new(size, std::nothrow)) return memory;
  throw std::bad_alloc();
}

void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t /*size*/) noexcept { std::free(memory); }

namespace metalog {

uint64_t allocations_of(const std::function<void()>& work) {
  const uint64_t before = allocations;
  work();
  return allocations - before;
}

}  // namespace metalog
