// Carries items from any thread to one that sleeps on a file descriptor.
#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "server/runtime/system.h"

namespace metalog {

template <class Item>
class Mailbox {
 public:
  Mailbox() : bell_(essential(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC))) {}

  // Readable while there are items.
  int fd() const { return bell_.get(); }
  size_t size() const { return size_; }

  void post(Item item) {
    const std::lock_guard lock(mutex_);
    items_.push_back(std::move(item));
    if (size_++ == 0) eventfd_write(bell_.get(), 1);
  }

  // In the order of posting. Makes no system call if there are none.
  std::vector<Item> take() {
    if (size_ == 0) return {};
    const std::lock_guard lock(mutex_);
    eventfd_t ignored = 0;
    eventfd_read(bell_.get(), &ignored);
    size_ = 0;
    return std::exchange(items_, {});
  }

 private:
  Fd bell_;
  std::mutex mutex_;
  std::vector<Item> items_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace metalog
