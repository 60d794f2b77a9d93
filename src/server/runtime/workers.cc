#include "server/runtime/workers.h"

#include <sys/resource.h>
#include <unistd.h>
#include "common/base/check.h"
#include "server/runtime/system.h"

namespace metalog {

Workers::Workers(std::string name, size_t max_threads) : name_(std::move(name)), max_threads_(max_threads) {
  sem_init(&wake_, 0, 0);
}

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  for (size_t left = threads_.size(); left > 0; --left) sem_post(&wake_);
  for (std::thread& thread : threads_) thread.join();
  sem_destroy(&wake_);
}

void Workers::start(std::function<void()> work) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(work));
    if (queue_.size() > idle_ && threads_.size() < max_threads_) threads_.emplace_back([this] { serve(); });
  }
  sem_post(&wake_);
}

void Workers::serve() {
  name_this_thread(name_);
  if (name_ == "job" && getenv("P_NICE")) setpriority(PRIO_PROCESS, gettid(), 5);
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    lock.unlock();
    while (sem_wait(&wake_) != 0) CHECK(errno == EINTR);
    lock.lock();
    --idle_;
    if (stopping_) return;
    const std::function<void()> work = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    work();
    lock.lock();
  }
}

}  // namespace metalog
