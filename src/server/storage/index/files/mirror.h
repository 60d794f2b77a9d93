// Reads any bytes of a direct file, by reading the whole disk blocks around them.
#pragma once

#include <span>

#include "common/actor/block_memory.h"
#include "server/storage/lookup.h"

namespace metalog::tag_index {

struct Region {
  uint64_t end() const { return offset + size_bytes; }

  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

inline uint64_t round_down(uint64_t bytes) { return bytes / kBlockBytes * kBlockBytes; }
inline uint64_t round_up(uint64_t bytes) { return round_down(bytes + kBlockBytes - 1); }

// Aligned memory that mirrors a stretch of a file.
class Mirror {
 public:
  // Moves it over `region`. Its content is unset until it has been read or filled.
  void cover(Region region) {
    offset_ = round_down(region.offset);
    size_bytes_ = round_up(region.end()) - offset_;
    if (size_bytes_ <= capacity_) return;
    capacity_ = size_bytes_;
    memory_ = allocate_block_memory(capacity_);
  }
  // Blocking.
  Status read(File& file, Region region) {
    cover(region);
    Status status = file.read(offset_, memory());
    for (int attempt = 1; !status && attempt < kReadAttempts; ++attempt)
      status = file.read(offset_, memory());
    return status;
  }

  uint64_t offset() const { return offset_; }
  std::span<char> memory() { return {memory_.get(), size_bytes_}; }
  Bytes at(Region region) const {
    CHECK(region.offset >= offset_ && region.end() <= offset_ + size_bytes_);
    return {memory_.get() + (region.offset - offset_), region.size_bytes};
  }

 private:
  BlockMemory memory_;
  size_t capacity_ = 0;
  uint64_t offset_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace metalog::tag_index
