// The memory for one loop's pages, which all its replicas share.
#pragma once

#include "common/actor/actor.h"

namespace metalog::storage {

class PageMemory {
 public:
  // `recent_bytes` is the log's own.
  PageMemory(size_t memory_bytes, size_t recent_bytes)
      : memory_bytes_(memory_bytes), recent_bytes_(recent_bytes) {}

  size_t recent_bytes() const { return recent_bytes_; }
  void describe(Health& health) const {
    health.gauge("storage_page_memory_bytes", "Memory for tag pages.", std::min(size_bytes_, memory_bytes_));
  }

 private:
  const size_t memory_bytes_;
  const size_t recent_bytes_;
  size_t size_bytes_ = 0;
};

}  // namespace metalog::storage
