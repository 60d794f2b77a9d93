// Memory that is aligned for direct reads and writes.
#pragma once

#include <cstdlib>
#include <memory>

#include "common/actor/disk.h"
#include "common/base/check.h"

namespace metalog {

inline uint64_t padded_to_blocks(uint64_t size_bytes) {
  return (size_bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

struct FreeBlockMemory {
  void operator()(char* memory) const { std::free(memory); }
};

using BlockMemory = std::unique_ptr<char, FreeBlockMemory>;

// The size must be a multiple of kBlockBytes. The bytes are unset, and cost nothing until they are touched.
inline BlockMemory allocate_block_memory(size_t size_bytes) {
  BlockMemory memory(static_cast<char*>(std::aligned_alloc(kBlockBytes, size_bytes)));
  CHECK(memory != nullptr);
  return memory;
}

}  // namespace metalog
