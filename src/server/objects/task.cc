#include "server/objects/task.h"

#include <deque>
#include <mutex>

namespace metalog::objects {
namespace {

thread_local Wait::Slot* free_slots = nullptr;

// A callback may look at its slot at any later time, so slots are used again and never freed.
Wait::Slot* new_slot() {
  static std::mutex mutex;
  static auto& slots = *new std::deque<Wait::Slot>();
  const std::lock_guard lock(mutex);
  return &slots.emplace_back();
}

}  // namespace

Wait::Wait() : slot_(free_slots == nullptr ? new_slot() : std::exchange(free_slots, free_slots->next_free)) {
  slot_->wait = this;
}

Wait::~Wait() {
  ++slot_->uses;
  slot_->next_free = std::exchange(free_slots, slot_);
}

}  // namespace metalog::objects
