// Carries items from any thread to one that sleeps on a file descriptor.
#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "server/runtime/system.h"

namespace metalog {

template <class Item>
class Mailbox {
 public:
  // Readable while there are items, and sometimes once more after they were taken.
  int fd() const { return bell_->get(); }
  size_t size() const { return size_; }

  // Ringing hands this thread's core to the receiver. If that then had to wait for the lock, it would wait
  // until this thread, which may have a low priority, gets a core again.
  void post(Item item) {
    std::unique_lock lock(mutex_);
    items_.push_back(std::move(item));
    if (size_++ > 0) return;
    ++unheard_rings_;
    const std::shared_ptr<const Fd> bell = bell_;  // The receiver may take the item at once, and be gone.
    lock.unlock();
    eventfd_write(bell->get(), 1);
  }

  // In the order of posting. Makes no system call if nothing has happened.
  std::vector<Item> take() {
    if (size_ == 0 && unheard_rings_ == 0) return {};
    if (eventfd_t rings = 0; eventfd_read(fd(), &rings) == 0) unheard_rings_ -= rings;
    const std::lock_guard lock(mutex_);
    size_ = 0;
    return std::exchange(items_, {});
  }

 private:
  const std::shared_ptr<const Fd> bell_ =
      std::make_shared<const Fd>(essential(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)));
  std::atomic<uint64_t> unheard_rings_ = 0;
  std::mutex mutex_;
  std::vector<Item> items_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace metalog
