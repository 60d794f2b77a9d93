// Bytes that a socket has yet to take. They lie in pieces, which are freed as they leave, so the queue takes
// little more memory than its size. One buffer that doubles would take up to four times that.
#pragma once

#include <list>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog {

class SendQueue {
 public:
  void append(Bytes bytes) {
    if (bytes.empty()) return;
    if (pieces_.empty() || pieces_.back().size() + bytes.size() > kJoinedBytes) pieces_.emplace_back();
    pieces_.back().append(bytes);
    size_bytes_ += bytes.size();
  }
  // The oldest bytes. It isn't empty.
  Bytes front() const { return pieces_.front().view().substr(left_bytes_); }
  void drop_front(size_t count) {
    CHECK(count <= front().size());
    size_bytes_ -= count;
    left_bytes_ += count;
    if (!front().empty()) return;
    pieces_.pop_front();
    left_bytes_ = 0;
  }

  size_t size() const { return size_bytes_; }
  bool empty() const { return size_bytes_ == 0; }

 private:
  static constexpr size_t kJoinedBytes = 256 * kKiB;

  std::list<Buffer> pieces_;
  size_t left_bytes_ = 0;  // So many of the first piece have left.
  size_t size_bytes_ = 0;
};

}  // namespace metalog
