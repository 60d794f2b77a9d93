// Copies of single entries of the log, found by their position, in fixed memory. Positions are never reused,
// so a copy can't go stale. It is only a cache: now and then it loses one early.
#pragma once

#include "base/buffer.h"
#include "base/types.h"
#include "storage/index/lazy_array.h"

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

  // An empty ring has room for any entry within the limit.
  bool has_room(size_t size_bytes) const { return end_ + slot_bytes(size_bytes) - begin_ <= capacity_; }
  void push(Label label, const char* bytes);
  // These need a ring that isn't empty.
  const Label& oldest() { return label_at(begin_); }
  void drop_oldest();
  void renew_oldest();

  size_t size_bytes() const { return end_ - begin_; }

 private:
  static size_t slot_bytes(size_t size_bytes) { return sizeof(Label) + (size_bytes + 7) / 8 * 8; }
  Label& label_at(uint64_t offset) { return *reinterpret_cast<Label*>(&ring_[offset % capacity_]); }
  size_t bucket_of(uint64_t hash) const;

  const size_t table_size_;
  const size_t capacity_;
  // Each cell has a copy's offset above a byte of its hash. One whose offset lies before `begin_` is free.
  tag_index::LazyArray<uint64_t> table_;
  // A copy that begins near the end runs on into spare bytes, so none is split.
  tag_index::LazyArray<char> ring_;
  uint64_t begin_ = capacity_;  // Offsets only grow.
  uint64_t end_ = capacity_;
};

}  // namespace metalog::storage
