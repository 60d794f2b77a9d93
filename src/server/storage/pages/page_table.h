// One shard's slots, by 64 bits of their tags' keys. It is in many parts, so that none grows in one long
// turn.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>
#include <vector>

#include "common/base/memory.h"
#include "server/storage/pages/page_types.h"

namespace metalog::storage {

// As memory and the journal have it. All zeros stands for none.
struct PackedSlot {
  static constexpr uint32_t kBehind = uint32_t{1} << 31;  // In the head's size.

  static PackedSlot of(const PageSlot& slot) {
    PackedSlot packed{slot.head, slot.oldest_chunk_file, slot.chunk_bytes};
    packed.head.size_bytes |= slot.behind ? kBehind : 0;
    return packed;
  }
  PageSlot unpacked() const {
    return {{head.file, head.offset, head_bytes(), head.check}, oldest_chunk_file, chunk_bytes, is_behind()};
  }
  bool exists() const { return head.file != 0; }
  bool is_behind() const { return (head.size_bytes & kBehind) != 0; }
  uint32_t head_bytes() const { return head.size_bytes & ~kBehind; }

  PageAddress head;
  uint32_t oldest_chunk_file = 0;
  uint32_t chunk_bytes = 0;
};

class PageTable {
 public:
  static constexpr size_t kParts = 256;
  using Part = boost::unordered_flat_map<uint64_t, PackedSlot>;

  struct Totals {
    uint64_t slots = 0;
    uint64_t behind = 0;
    uint64_t head_bytes = 0;
    uint64_t chunk_bytes = 0;
  };

  PackedSlot find(uint64_t key) const {
    const Part& part = parts_[part_of(key)];
    const auto found = part.find(key);
    return found == part.end() ? PackedSlot() : found->second;
  }
  // The map can't prefetch. But in a tight loop its cache misses overlap, and that leaves the slots in the
  // cache.
  [[gnu::flatten]] void prefetch(std::span<const uint64_t> keys) const {
    for (const uint64_t key : keys) prefetch_memory(&parts_[part_of(key)]);
    size_t found = 0;
    for (const uint64_t key : keys) found += parts_[part_of(key)].count(key);
    asm volatile("" : : "r"(found));
  }
  // Returns what was there.
  PackedSlot put(uint64_t key, const PackedSlot& slot);
  const Part& part(size_t index) const { return parts_[index]; }
  const Totals& totals() const { return totals_; }

  // The slots reflect the shard's log at least this far. After a boot that is further than the replica is.
  PagePosition position;
  bool is_ahead = false;

 private:
  static size_t part_of(uint64_t key) { return (key >> 24) % kParts; }

  std::vector<Part> parts_{kParts};
  Totals totals_;
};

using PageTables = std::vector<std::unique_ptr<PageTable>>;  // By shard. Most are null.

}  // namespace metalog::storage
