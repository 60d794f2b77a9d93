#include "server/storage/pages/page_table.h"

namespace metalog::storage {

PackedSlot PageTable::put(uint64_t key, const PackedSlot& slot) {
  Part& part = parts_[part_of(key)];
  PackedSlot old;
  if (slot.exists()) {
    old = std::exchange(part[key], slot);
  } else if (const auto found = part.find(key); found != part.end()) {
    old = found->second;
    part.erase(found);
    if (part.empty()) part = Part();  // That frees its memory.
  }
  const auto count = [this](const PackedSlot& each, uint64_t sign) {
    if (!each.exists()) return;
    totals_.slots += sign;
    totals_.behind += each.is_behind() ? sign : 0;
    totals_.head_bytes += sign * each.head_bytes();
    totals_.chunk_bytes += sign * each.chunk_bytes;
  };
  count(old, UINT64_MAX);
  count(slot, 1);
  return old;
}

}  // namespace metalog::storage
