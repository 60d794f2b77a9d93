#include "common/wire/tag.h"

namespace metalog {

TagKey TagHasher::operator()(Bytes tag) const {
  constexpr uint64_t kSlotAndFingerprint = (kSlots << 16) - 1;
  const Hash128 fast = hash128(tag, static_cast<uint64_t>(cluster));
  if (is_forgeable()) return {fast.high, fast.low};
  const Hash128 secure = secure_hash128(tag, static_cast<uint64_t>(cluster));
  return {secure.high, (secure.low & ~kSlotAndFingerprint) | (fast.low & kSlotAndFingerprint)};
}

}  // namespace metalog
