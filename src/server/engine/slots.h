// A pool of requests in flight, each named by a token and with one timer. Slots are reused with their
// buffers, so a request costs no allocation.
//
// Thousands of slots outgrow the processor's cache. Requests mostly move on in the order in which they came,
// so slots are handed out in the order of their addresses, and the processor's own prefetching works.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/check.h"
#include "common/base/memory.h"
#include "common/base/types.h"

namespace metalog::engine {

// 8 bits that name the pool, 32 that tell a slot's uses apart, and 24 of slot. Never zero.
using Token = uint64_t;
inline constexpr int kIndexBits = 24;
inline constexpr size_t kMostPools = 8;

enum class Pool : uint8_t { kAppends = 1, kReads, kScans, kBulkScans, kCommands, kHeldLists, kDates };

constexpr Pool pool_of(Token token) { return static_cast<Pool>(token >> 56); }
constexpr Token token_of(Pool pool, uint32_t index) {
  return Token{static_cast<uint8_t>(pool)} << 56 | index;
}
constexpr uint32_t index_of(Token token) { return token & ((1U << kIndexBits) - 1); }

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
    uint32_t index = first_free_from(next_);
    if (index >= size_ + std::min(size_ / 4, kMostSpare) + kChunkSlots) index = first_free_from(0);
    if (index == due_.size()) grow();
    taken_[index / kChunkSlots] |= uint64_t{1} << index % kChunkSlots;
    ++size_;
    next_ = index + 1;
    prefetch_slot(index + kSlotsAhead);
    T& slot = at(index);
    slot.token = token_of(pool_, index) | Token{++uses_} << kIndexBits;
    return slot;
  }
  // The slot that will probably be acquired after the next one.
  const T& upcoming() const { return at(std::min<size_t>(next_ + 1, due_.size() - 1)); }
  // Gives it a new token, so that answers to what it sent so far are ignored.
  void rename(T& slot) { slot.token = token_of(pool_, index_of(slot.token)) | Token{++uses_} << kIndexBits; }
  void release(T& slot) {
    CHECK(pool_of(slot.token) == pool_);  // Released twice, a slot would serve two requests at once.
    const uint32_t index = index_of(std::exchange(slot.token, 0));
    due_[index] = kNever;
    taken_[index / kChunkSlots] &= ~(uint64_t{1} << index % kChunkSlots);
    --size_;
  }
  T* find(Token token) {
    const uint32_t index = index_of(token);
    return token != 0 && index < due_.size() && at(index).token == token ? &at(index) : nullptr;
  }
  // The same for a second token, which the slot has got from `rename` and keeps in that member.
  T* find(Token token, Token T::*second) {
    const uint32_t index = index_of(token);
    return token != 0 && index < due_.size() && at(index).*second == token ? &at(index) : nullptr;
  }
  // Whatever has that token's slot now.
  T& in_slot_of(Token token) {
    CHECK(index_of(token) < due_.size() && at(index_of(token)).token != 0);
    return at(index_of(token));
  }
  void prefetch_slot(Token token) const {
    if (index_of(token) < due_.size()) prefetch_memory(&at(index_of(token)), sizeof(T));
  }
  size_t size() const { return size_; }

  // `visit` may acquire and release.
  template <class Visit>
  void for_each(Visit visit) {
    for (size_t i = 0, count = due_.size(); i < count; ++i) {
      if (at(i).token != 0) visit(at(i));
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
    if (now >= shrink_at_) shrink(now);
    swept_at_ = now;
    earliest_ = kNever;
    for (size_t i = 0; i < due_.size(); ++i) {
      if (due_[i] <= now) {
        due_[i] = kNever;
        fire(at(i));
      }
      earliest_ = std::min(earliest_, due_[i]);
    }
  }
  Time next_timer() const {
    const Time due = std::min(size() == 0 ? kNever : earliest_, is_oversized() ? shrink_at_ : kNever);
    return std::max(due, swept_at_ + kSweepGap);
  }
  size_t capacity() const { return due_.size(); }

 private:
  static constexpr Duration kSweepGap = 1ms;
  static constexpr Duration kShrinkGap = 10s;
  static constexpr uint32_t kSlotsAhead = 4;
  static constexpr uint32_t kChunkSlots = 64;
  // The search for a free slot begins again at the front once it has passed this many more than are taken.
  static constexpr uint32_t kMostSpare = 1024;

  struct alignas(kCacheLineBytes) Chunk : std::array<T, kChunkSlots> {};

  T& at(size_t index) const { return (*chunks_[index / kChunkSlots])[index % kChunkSlots]; }

  // The number of slots if there is none.
  uint32_t first_free_from(uint32_t index) const {
    for (uint32_t chunk = index / kChunkSlots; chunk < taken_.size(); index = ++chunk * kChunkSlots) {
      const uint64_t free = ~taken_[chunk] >> index % kChunkSlots;
      if (free != 0) return index + std::countr_zero(free);
    }
    return index;
  }

  [[gnu::noinline]] void grow() {
    CHECK(index_of(due_.size()) == due_.size());  // Admission bounds the requests far below this.
    chunks_.push_back(std::make_unique<Chunk>());
    taken_.push_back(0);
    due_.resize(due_.size() + kChunkSlots, kNever);
  }

  size_t ample_slots() const { return 2 * size_t{size_} + 2 * size_t{kMostSpare}; }
  bool is_oversized() const { return capacity() > 2 * ample_slots(); }

  // Gives back what a flood has left. A request that waits for long keeps the slots before its own.
  void shrink(Time now) {
    shrink_at_ = now + kShrinkGap;
    if (!is_oversized() || taken_.back() != 0) return;
    for (; capacity() > ample_slots() && taken_.back() == 0; taken_.pop_back()) {
      chunks_.pop_back();
      due_.resize(due_.size() - kChunkSlots);
    }
    due_.shrink_to_fit();
    next_ = 0;
    return_free_memory();
  }

  const Pool pool_;
  uint32_t uses_;
  uint32_t size_ = 0;
  uint32_t next_ = 0;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::vector<uint64_t> taken_;  // For each chunk, a bit for each slot.
  std::vector<Time> due_;
  Time earliest_ = kNever;
  Time swept_at_;
  Time shrink_at_;
};

}  // namespace metalog::engine
