// Inside the cluster a tag goes by its key: its 128-bit hash, seeded with the cluster's ID.
#pragma once

#include <bit>
#include <compare>
#include <cstdint>

#include "common/base/hash.h"
#include "common/base/types.h"

namespace metalog {

inline constexpr uint8_t kTagHashVersion = 1;
inline constexpr size_t kSlots = 1 << 14;

using Fingerprint = uint16_t;

struct TagKey {
  auto operator<=>(const TagKey&) const = default;
  // The metalog maps slots to shards.
  size_t slot() const { return (low >> 16) % kSlots; }
  Fingerprint fingerprint() const { return static_cast<Fingerprint>(low); }
  friend size_t hash_value(const TagKey& key) { return key.high; }

  uint64_t high = 0;  // Independent of the slot and the fingerprint, so good for tables and filters.
  uint64_t low = 0;
};

inline TagKey tag_key(ClusterId cluster, Bytes tag) {
  return std::bit_cast<TagKey>(hash128(tag, static_cast<uint64_t>(cluster)));
}

// Stands for all the records of a shard.
inline constexpr TagKey kWholeShard{};

}  // namespace metalog
