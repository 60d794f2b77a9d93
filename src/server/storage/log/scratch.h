// Memory for reads that span blocks. What it hands out stays until two polls have passed.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog::wal {

class Scratch {
 public:
  char* allocate(size_t size_bytes) {
    if (current_.empty() || current_.back().capacity() - current_.back().size() < size_bytes) {
      current_.push_back(take_chunk(size_bytes));
    }
    return current_.back().extend(size_bytes);
  }

  void poll(Time now) {
    if (!current_.empty()) used_at_ = now;
    if (now >= used_at_ + kIdleTime) free_.clear();
    for (Buffer& chunk : previous_) {
      if (free_.size() < kMaxFreeChunks && chunk.capacity() < 2 * kChunkBytes)
        free_.push_back(std::move(chunk));
    }
    previous_.clear();
    previous_.swap(current_);
  }

 private:
  static constexpr size_t kChunkBytes = 256 * kKiB;
  static constexpr size_t kMaxFreeChunks = 16;
  static constexpr Duration kIdleTime = 500ms;  // Then it gives them back.

  Buffer take_chunk(size_t size_bytes) {
    Buffer chunk;
    if (size_bytes <= kChunkBytes && !free_.empty()) {
      chunk = std::move(free_.back());
      free_.pop_back();
    } else {
      chunk.extend(std::max(size_bytes, kChunkBytes));
    }
    chunk.clear();
    return chunk;
  }

  std::vector<Buffer> current_;
  std::vector<Buffer> previous_;
  std::vector<Buffer> free_;
  Time used_at_{};
};

}  // namespace metalog::wal
