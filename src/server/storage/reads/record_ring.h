// Copies of single entries of the log, found by their position, in fixed memory. Positions are never reused,
// so only an erasure makes a copy stale. It loses none but the oldest, and only when told to.
#pragma once

#include <functional>

#include "common/base/buffer.h"
#include "common/base/types.h"
#include "server/storage/index/memory/lazy_array.h"

namespace metalog::storage {

class RecordRing {
 public:
  static constexpr size_t kMaxEntryBytes = 16 * kKiB;

  struct Label {
    uint64_t position = 0;
    uint32_t owner = 0;  // This and `used_at` are the caller's to choose.
    uint16_t size_bytes = 0;
    uint16_t used_at = 0;
  };

  explicit RecordRing(size_t memory_bytes);

  // Empty if it isn't here. The bytes stay until the next change.
  Bytes find(uint64_t position, uint16_t now);
  void prefetch(uint64_t position) const;

  // Before about so many of the oldest are dropped. It visits their owners.
  template <class Visit>
  void prefetch_oldest(size_t count, Visit visit) {
    if (has_room(kMaxEntryBytes)) return;
    for (uint64_t at = begin_; count-- > 0 && at < end_; at += slot_bytes(label_at(at).size_bytes)) {
      prefetch(label_at(at).position);
      visit(label_at(at).owner);
    }
  }
  // An empty ring has room for any entry within the limit.
  bool has_room(size_t size_bytes) const {
    return end_ + slot_bytes(size_bytes) - begin_ <= capacity_ && copies_ < table_size_ / 4 * 3;
  }
  void push(Label label, const char* bytes);
  // These need a ring that isn't empty.
  const Label& oldest() { return label_at(begin_); }
  void drop_oldest();
  void renew_oldest();
  void clear();

  size_t size_bytes() const { return end_ - begin_; }

  // A first touch of memory is slow. This gives a job that touches what will be used next, or none.
  std::function<void()> next_touch();

 private:
  struct Cell {
    uint32_t hash = 0;
    uint32_t place = 0;  // Of the copy in the ring, in words and counted from 1. Zero in a free cell.
  };

  static size_t slot_bytes(size_t size_bytes) { return sizeof(Label) + (size_bytes + 7) / 8 * 8; }
  Label& label_at(uint64_t offset) { return *reinterpret_cast<Label*>(&ring_[offset % capacity_]); }
  Cell cell_for(uint64_t offset);
  size_t home_of(uint32_t hash) const { return uint64_t{hash} * table_size_ >> 32; }
  size_t next(size_t at) const { return at + 1 < table_size_ ? at + 1 : 0; }
  void erase(Cell cell);

  const size_t table_size_;
  const size_t capacity_;
  tag_index::LazyArray<Cell> table_;  // With linear probing.
  // A copy that begins near the end runs on into spare bytes, so none is split.
  tag_index::LazyArray<char> ring_;
  uint64_t begin_ = 0;  // Offsets only grow.
  uint64_t end_ = 0;
  size_t copies_ = 0;
  size_t touched_bytes_ = 0;
};

}  // namespace metalog::storage
