// Writes lines to a descriptor from a thread of its own. A pipe or a terminal blocks its writer when the
// reader stalls, and that must not stop a node.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/base/types.h"

namespace metalog {

// Any thread may call it.
class LogWriter {
 public:
  // Makes the line that stands in for so many dropped ones.
  using DropNotice = std::function<std::string(uint64_t lines)>;

  // `fd` must stay open until its reader has taken all, or the process ends.
  LogWriter(int fd, size_t max_unwritten_bytes, DropNotice notice);
  ~LogWriter();

  // Never waits. Once too much is unwritten, lines are dropped until the reader has caught up.
  void write(std::string line);
  // Returns whether all was written in time.
  bool flush(Duration timeout);

 private:
  class Queue;
  const std::shared_ptr<Queue> queue_;  // Shared with the thread, which may be stuck.
};

}  // namespace metalog
