// A pool of requests in flight, each named by a token and with one timer. Slots are reused with their
// buffers, so a request costs no allocation.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "base/buffer.h"
#include "base/check.h"
#include "base/memory.h"
#include "base/types.h"

namespace metalog::engine {

// 8 bits that name the pool, 32 that tell a slot's uses apart, and 24 of slot. Never zero.
using Token = uint64_t;

enum class Pool : uint8_t { kAppends = 1, kReads, kScans, kBulkScans, kCommands, kHeldLists };

constexpr Pool pool_of(Token token) { return static_cast<Pool>(token >> 56); }

// Empties a slot's buffer, and frees it if it has grown past what is usual.
inline void recycle(Buffer& buffer) {
  if (buffer.capacity() > kKiB) buffer = Buffer();
  buffer.clear();
}

// T has a member `Token token`. References stay valid until the slot is released.
template <class T>
class Slots {
 public:
  Slots(Pool pool, uint32_t first_use) : pool_(pool), uses_(first_use) {}

  // The slot holds whatever its last use left.
  T& acquire() {
    if (free_.empty()) {
      CHECK(index_of(slots_.size()) == slots_.size());  // Admission bounds the requests far below this.
      free_.push_back(static_cast<uint32_t>(slots_.size()));
      slots_.push_back(&storage_.emplace_back());
      due_.push_back(kNever);
    }
    T& slot = *slots_[free_.back()];
    slot.token = free_.back();
    free_.pop_back();
    if (free_.size() >= kSlotsAhead) prefetch_slot(free_[free_.size() - kSlotsAhead]);
    rename(slot);
    return slot;
  }
  // Gives it a new token, so that answers to what it sent so far are ignored.
  void rename(T& slot) {
    slot.token = uint64_t{static_cast<uint8_t>(pool_)} << 56 | uint64_t{++uses_} << 24 | index_of(slot.token);
  }
  void release(T& slot) {
    CHECK(pool_of(slot.token) == pool_);  // Released twice, a slot would serve two requests at once.
    due_[index_of(slot.token)] = kNever;
    free_.push_back(index_of(slot.token));
    slot.token = 0;
  }
  T* find(Token token) {
    const uint32_t index = index_of(token);
    return token != 0 && index < slots_.size() && slots_[index]->token == token ? slots_[index] : nullptr;
  }
  // The slot that once had this token, and has at most been renamed since.
  T& renamed_from(Token token) {
    T& slot = *slots_.at(index_of(token));
    CHECK(slot.token != 0);
    return slot;
  }
  void prefetch_slot(Token token) const {
    if (index_of(token) < slots_.size()) prefetch_memory(slots_[index_of(token)], sizeof(T));
  }
  size_t size() const { return slots_.size() - free_.size(); }

  // `visit` may acquire and release.
  template <class Visit>
  void for_each(Visit visit) {
    for (size_t i = 0, count = slots_.size(); i < count; ++i) {
      if (slots_[i]->token != 0) visit(*slots_[i]);
    }
  }

  void set_timer(const T& slot, Time due) {
    CHECK(slot.token != 0);
    due_[index_of(slot.token)] = due;
    earliest_ = std::min(earliest_, due);
  }
  // Nearly every timer is cancelled. So setting one is a store, and an occasional sweep finds the rest.
  template <class Fire>
  void fire_timers(Time now, Fire fire) {
    if (now < next_timer()) return;
    swept_at_ = now;
    earliest_ = kNever;
    for (size_t i = 0; i < due_.size(); ++i) {
      if (due_[i] <= now) {
        due_[i] = kNever;
        fire(*slots_[i]);
      }
      earliest_ = std::min(earliest_, due_[i]);
    }
  }
  Time next_timer() const { return size() == 0 ? kNever : std::max(earliest_, swept_at_ + kSweepGap); }

 private:
  static constexpr Duration kSweepGap = 1ms;
  static constexpr size_t kSlotsAhead = 4;
  static uint32_t index_of(Token token) { return token & 0xffffff; }

  const Pool pool_;
  uint32_t uses_;
  std::deque<T> storage_;
  std::vector<T*> slots_;
  std::vector<Time> due_;
  std::vector<uint32_t> free_;
  Time earliest_ = kNever;
  Time swept_at_;
};

}  // namespace metalog::engine
