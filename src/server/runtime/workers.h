// A few threads for work that blocks. They start when they are first needed.
#pragma once

#include <semaphore.h>

#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace metalog {

class Workers {
 public:
  // `niceness` is added to the process's: the higher, the less they get of a busy core.
  Workers(std::string name, size_t max_threads, int niceness = 0);
  // Waits for the work that has begun, and drops the rest.
  ~Workers();

  void start(std::function<void()> work);

 private:
  void serve();

  const std::string name_;
  const size_t max_threads_;
  const int niceness_;
  std::mutex mutex_;
  // One for each item of the queue. To signal glibc's condition variable, a loop may have to wait until a
  // thread that it woke before has got a core.
  sem_t wake_{};
  std::deque<std::function<void()>> queue_;
  size_t idle_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace metalog
