// A few threads for work that blocks. They start when they are first needed.
#pragma once

#include <condition_variable>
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
  Workers(std::string name, size_t max_threads, int niceness = 0)
      : name_(std::move(name)), max_threads_(max_threads), niceness_(niceness) {}
  // Waits for the work that has begun, and drops the rest.
  ~Workers();

  void start(std::function<void()> work);

 private:
  void serve();

  const std::string name_;
  const size_t max_threads_;
  const int niceness_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::function<void()>> queue_;
  size_t idle_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace metalog
