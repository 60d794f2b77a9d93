// One read or write of a file, which the kernel may do in several parts.
#pragma once

#include <string>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog {

struct Transfer {
  enum class Kind { kRead, kWrite, kDurableWrite };

  bool finished() const { return size_bytes == 0 || error_number != 0; }
  // Takes in the result of one part: a count of bytes, or a negated errno.
  void advance(int64_t result);
  // Blocks until it is finished.
  void run();
  Status status() const;

  Kind kind = Kind::kRead;
  int fd = -1;
  const std::string* path = nullptr;  // For messages.
  // What is left.
  uint64_t offset = 0;
  char* data = nullptr;
  size_t size_bytes = 0;
  int error_number = 0;
};

}  // namespace metalog
