// A few threads for work that blocks. They start when they are first needed.
//
// They have the loops' priority. A thread that faults in memory holds the process's address space, and if it
// lost its core for long, every loop that allocates would stand still and pass for dead.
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
  Workers(std::string name, size_t max_threads);
  // Waits for the work that has begun, and drops the rest.
  ~Workers();

  void start(std::function<void()> work);

 private:
  void serve();

  const std::string name_;
  const size_t max_threads_;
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
