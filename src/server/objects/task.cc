#include "server/objects/task.h"

#include <array>
#include <deque>
#include <mutex>

#include "common/base/types.h"

namespace metalog::objects {
namespace {

// A key's operation takes twenty frames, most of them too large for the allocator's own cache.
class FramePool {
 public:
  FramePool() = default;
  FramePool(const FramePool&) = delete;
  FramePool& operator=(const FramePool&) = delete;
  ~FramePool() {
    for (size_t steps = 0; steps < free_.size(); ++steps) {
      while (free_[steps] != nullptr) operator delete(take(steps * kStepBytes));
    }
  }

  void* take(size_t size_bytes) {
    const size_t steps = steps_for(size_bytes);
    if (steps >= free_.size() || free_[steps] == nullptr) return operator new(steps* kStepBytes);
    free_bytes_ -= steps * kStepBytes;
    return std::exchange(free_[steps], free_[steps]->next);
  }

  void give_back(void* frame, size_t size_bytes) {
    const size_t steps = steps_for(size_bytes);
    if (steps >= free_.size() || free_bytes_ + size_bytes > kMostFreeBytes) return operator delete(frame);
    free_bytes_ += steps * kStepBytes;
    free_[steps] = new (frame) Free{free_[steps]};
  }

 private:
  static constexpr size_t kStepBytes = 64;
#ifdef METALOG_SANITIZED
  static constexpr size_t kMostFreeBytes = 0;  // So that the use of a freed frame shows.
#else
  static constexpr size_t kMostFreeBytes = 8 * kMiB;
#endif

  struct Free {
    Free* next = nullptr;
  };

  static size_t steps_for(size_t size_bytes) { return (size_bytes + kStepBytes - 1) / kStepBytes; }

  std::array<Free*, 64> free_{};
  size_t free_bytes_ = 0;
};

thread_local FramePool frames;
thread_local Wait::Slot* free_slots = nullptr;

// A callback may look at its slot at any later time, so slots are used again and never freed.
Wait::Slot* new_slot() {
  static std::mutex mutex;
  static auto& slots = *new std::deque<Wait::Slot>();
  const std::lock_guard lock(mutex);
  return &slots.emplace_back();
}

}  // namespace

void* take_frame(size_t size_bytes) { return frames.take(size_bytes); }
void give_back_frame(void* frame, size_t size_bytes) { frames.give_back(frame, size_bytes); }

Wait::Wait() : slot_(free_slots == nullptr ? new_slot() : std::exchange(free_slots, free_slots->next_free)) {
  slot_->wait = this;
}

Wait::~Wait() {
  ++slot_->uses;
  slot_->next_free = std::exchange(free_slots, slot_);
}

}  // namespace metalog::objects
