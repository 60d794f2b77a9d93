#include "common/wire/tag.h"

namespace metalog {
namespace {

constexpr uint64_t kSlotAndFingerprint = (kSlots << 16) - 1;

}  // namespace

bool TagHasher::seems_to_give(Bytes tag, const TagKey& key) const {
  return ((hash128(tag, static_cast<uint64_t>(cluster)).low ^ key.low) & kSlotAndFingerprint) == 0;
}

TagKey TagHasher::operator()(Bytes tag) const {
  const Hash128 fast = hash128(tag, static_cast<uint64_t>(cluster));
  if (is_forgeable()) return {fast.high, fast.low};
  const Hash128 secure = secure_hash128(tag, static_cast<uint64_t>(cluster));
  return {secure.high, (secure.low & ~kSlotAndFingerprint) | (fast.low & kSlotAndFingerprint)};
}

}  // namespace metalog
