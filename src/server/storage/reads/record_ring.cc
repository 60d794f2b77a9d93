#include "server/storage/reads/record_ring.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/base/check.h"
#include "common/base/memory.h"

namespace metalog::storage {
namespace {

constexpr size_t kWordBytes = 8;
constexpr size_t kBytesPerCell = 128;
constexpr size_t kLeastMemoryBytes = 2 * RecordRing::kMaxEntryBytes;
// A cell can name no later word.
constexpr size_t kMostMemoryBytes = kWordBytes * UINT32_MAX;
constexpr size_t kLookAheadBytes = 4 * kKiB;
constexpr size_t kTouchedAtOnceBytes = 8 * kMiB;

size_t usable(size_t memory_bytes) { return std::clamp(memory_bytes, kLeastMemoryBytes, kMostMemoryBytes); }

uint32_t hash_of(uint64_t position) {
  const uint64_t product = position * 0x9e3779b97f4a7c15;
  return static_cast<uint32_t>((product ^ (product >> 32)) * 0x9e3779b97f4a7c15 >> 32);
}

}  // namespace

RecordRing::RecordRing(size_t memory_bytes)
    : table_size_(usable(memory_bytes) / kBytesPerCell),
      capacity_(usable(memory_bytes) / kWordBytes * kWordBytes - table_size_ * sizeof(Cell)),
      table_(table_size_),
      ring_(capacity_ + slot_bytes(kMaxEntryBytes)) {}

RecordRing::Cell RecordRing::cell_for(uint64_t offset) {
  return {hash_of(label_at(offset).position), static_cast<uint32_t>(offset % capacity_ / kWordBytes + 1)};
}

std::function<void()> RecordRing::next_touch() {
  if (touched_bytes_ >= std::min<uint64_t>(capacity_, end_ + kTouchedAtOnceBytes)) return nullptr;
  return [this, offset = std::exchange(touched_bytes_, touched_bytes_ + kTouchedAtOnceBytes)] {
    if (offset == 0) table_.fault_in(0, table_size_ * sizeof(Cell));
    ring_.fault_in(offset, kTouchedAtOnceBytes);
  };
}

void RecordRing::clear() {
  if (size_bytes() > 0) table_.zero();
  begin_ = end_;
  copies_ = 0;
}

void RecordRing::prefetch(uint64_t position) const { prefetch_memory(&table_[home_of(hash_of(position))]); }

Bytes RecordRing::find(uint64_t position, uint16_t now) {
  if (copies_ == 0) return {};
  const uint32_t hash = hash_of(position);
  for (size_t at = home_of(hash); table_[at].place != 0; at = next(at)) {
    if (table_[at].hash != hash) continue;
    Label& label = label_at((table_[at].place - 1) * kWordBytes);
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
  const Cell cell = cell_for(end_);
  size_t at = home_of(cell.hash);
  while (table_[at].place != 0) at = next(at);
  table_[at] = cell;
  ++copies_;
  end_ += slot_bytes(label.size_bytes);
}

// A search stops at a free cell, so each later cell whose search passes the hole moves into it.
void RecordRing::erase(Cell cell) {
  size_t hole = home_of(cell.hash);
  for (; table_[hole].place != cell.place; hole = next(hole)) CHECK(table_[hole].place != 0);
  const auto distance = [&](size_t from, size_t to) { return to - from + (to < from ? table_size_ : 0); };
  for (size_t at = next(hole); table_[at].place != 0; at = next(at)) {
    if (distance(home_of(table_[at].hash), at) < distance(hole, at)) continue;
    table_[std::exchange(hole, at)] = table_[at];
  }
  table_[hole] = {};
}

void RecordRing::drop_oldest() {
  CHECK(copies_ > 0);
  const size_t size_bytes = slot_bytes(oldest().size_bytes);
  prefetch_memory(&label_at(begin_ + kLookAheadBytes), std::min(size_bytes, kLookAheadBytes));
  const Cell cell = cell_for(begin_);
  begin_ += size_bytes;
  --copies_;
  erase(cell);
}

void RecordRing::renew_oldest() {
  const Label& old = oldest();
  drop_oldest();
  push(old, reinterpret_cast<const char*>(&old + 1));
}

}  // namespace metalog::storage
