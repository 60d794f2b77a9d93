#include "storage/replica/record_ring.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>

#include "base/check.h"
#include "base/memory.h"

namespace metalog::storage {
namespace {

constexpr size_t kBucketCells = kCacheLineBytes / sizeof(uint64_t);
constexpr size_t kBytesPerCell = 128;
constexpr size_t kLeastMemoryBytes = 2 * RecordRing::kMaxEntryBytes;
constexpr size_t kLookAheadBytes = 4 * kKiB;

uint64_t hash_of(uint64_t position) {
  const uint64_t product = position * 0x9e3779b97f4a7c15;
  return product ^ (product >> 32);
}

// An offset is a multiple of 8, and takes centuries to reach 59 bits.
uint64_t cell_of(uint64_t offset, uint64_t hash) { return (offset << 5) | (hash >> 56); }
uint64_t offset_in(uint64_t cell) { return cell >> 8 << 3; }

}  // namespace

RecordRing::RecordRing(size_t memory_bytes)
    : table_size_(std::bit_floor(std::max(memory_bytes, kLeastMemoryBytes) / kBytesPerCell)),
      capacity_(std::max(memory_bytes, kLeastMemoryBytes) / 8 * 8 - table_size_ * sizeof(uint64_t)),
      table_(table_size_),
      ring_(capacity_ + slot_bytes(kMaxEntryBytes)) {}

size_t RecordRing::bucket_of(uint64_t hash) const { return (hash * kBucketCells) & (table_size_ - 1); }

void RecordRing::prefetch(uint64_t position) const { prefetch_memory(&table_[bucket_of(hash_of(position))]); }

Bytes RecordRing::find(uint64_t position, uint16_t now) {
  if (begin_ == end_) return {};
  const uint64_t hash = hash_of(position);
  for (const uint64_t cell : std::span(&table_[bucket_of(hash)], kBucketCells)) {
    const uint64_t offset = offset_in(cell);
    if (cell != cell_of(offset, hash) || offset < begin_) continue;
    Label& label = label_at(offset);
    if (label.position != position) continue;
    label.used_at = now;
    return {reinterpret_cast<const char*>(&label + 1), label.size_bytes};
  }
  return {};
}

void RecordRing::push(Label label, const char* bytes) {
  CHECK(label.size_bytes <= kMaxEntryBytes && has_room(label.size_bytes));
  Label& stored = label_at(end_);
  std::memmove(&stored + 1, bytes, label.size_bytes);  // A renewed copy may overlap its old place.
  stored = label;
  const uint64_t hash = hash_of(label.position);
  *std::ranges::min_element(std::span(&table_[bucket_of(hash)], kBucketCells)) = cell_of(end_, hash);
  end_ += slot_bytes(label.size_bytes);
}

void RecordRing::drop_oldest() {
  CHECK(begin_ < end_);
  const size_t size_bytes = slot_bytes(oldest().size_bytes);
  prefetch_memory(&label_at(begin_ + kLookAheadBytes), std::min(size_bytes, kLookAheadBytes));
  begin_ += size_bytes;
}

void RecordRing::renew_oldest() {
  const Label& old = oldest();
  drop_oldest();
  push(old, reinterpret_cast<const char*>(&old + 1));
}

}  // namespace metalog::storage
