#include "server/storage/index/memory/lazy_array.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <new>

#include "common/base/check.h"
#include "common/base/memory.h"
#include "common/base/types.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kLeastMappedBytes = 128 * kKiB;
constexpr std::align_val_t kCacheLine{64};

}  // namespace

LazyMemory::LazyMemory(size_t size_bytes) : size_bytes_(size_bytes) {
  if (size_bytes_ < kLeastMappedBytes) {
    data_ = operator new(size_bytes_, kCacheLine);
    zero();
  } else {
    data_ = mmap(nullptr, size_bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(data_ != MAP_FAILED);
  }
}

LazyMemory::~LazyMemory() {
  if (size_bytes_ < kLeastMappedBytes) {
    operator delete(data_, kCacheLine);
  } else {
    munmap(data_, size_bytes_);
  }
}

// The rest stays in small pages: on a virtual machine, the first touch of a huge one takes milliseconds.
void LazyMemory::populate(size_t size_bytes) {
  if (size_bytes_ < kLeastMappedBytes) return;
  populate_huge_pages(data_, std::min(size_bytes, size_bytes_));
}

// In steps, since each keeps the process's other threads from mapping memory.
void LazyMemory::fault_in(size_t offset, size_t size_bytes) const {
  constexpr size_t kStepBytes = 2 * kMiB;
  if (size_bytes_ < kLeastMappedBytes) return;
  const size_t end = std::min(offset + size_bytes, size_bytes_);
  if (offset < end) advise_huge_pages(static_cast<char*>(data_) + offset, end - offset);
  for (; offset < end; offset += kStepBytes) {
    madvise(static_cast<char*>(data_) + offset, std::min(kStepBytes, end - offset), MADV_POPULATE_WRITE);
  }
}

void LazyMemory::zero() { std::memset(data_, 0, size_bytes_); }

}  // namespace metalog::tag_index
