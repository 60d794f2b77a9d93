// The number of each queue's newest value that this engine has seen, or been told of. Only that says which
// jobs went with a deleted queue. A trimmed tag's last number doesn't, since that may be anyone's record. Any
// thread may use this.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace metalog::objects {

class LastValue {
 public:
  // Zero if it has seen none.
  uint64_t seq() const { return seq_; }
  void note(uint64_t seq) {
    for (uint64_t known = seq_; known < seq && !seq_.compare_exchange_weak(known, seq);) {
    }
  }

 private:
  std::atomic<uint64_t> seq_ = 0;
};

class LastValues {
 public:
  // It is kept at least for as long as anyone has it.
  std::shared_ptr<LastValue> of(const std::string& queue) {
    const std::lock_guard lock(mutex_);
    if (by_queue_.size() >= sweep_at_) {
      std::erase_if(by_queue_, [](const auto& it) { return it.second.use_count() == 1; });
      sweep_at_ = 2 * by_queue_.size() + kLeastBetweenSweeps;
    }
    std::shared_ptr<LastValue>& last = by_queue_[queue];
    if (!last) last = std::make_shared<LastValue>();
    return last;
  }

 private:
  static constexpr size_t kLeastBetweenSweeps = 4096;

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<LastValue>> by_queue_;
  size_t sweep_at_ = 0;
};

}  // namespace metalog::objects
