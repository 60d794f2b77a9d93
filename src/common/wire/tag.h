// Inside the cluster a tag goes by its key: its 128-bit hash, seeded with the cluster's ID.
#pragma once

#include <compare>
#include <cstdint>

#include "common/base/hash.h"
#include "common/base/types.h"

namespace metalog {

// Version 1 is XXH3, so a client can make a tag that has another's key. Keys can't be recomputed, since the
// texts of trimmed and erased tags are gone. So a cluster keeps the version that it was founded with.
inline constexpr uint8_t kForgeableTagHash = 1;
inline constexpr uint8_t kTagHashVersion = 2;
constexpr bool is_tag_hash_version(uint8_t version) {
  return version == kForgeableTagHash || version == kTagHashVersion;
}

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

struct TagHasher {
  TagKey operator()(Bytes tag) const;
  // Catches a key and a tag that have been mixed up, for a small part of the cost of hashing.
  bool seems_to_give(Bytes tag, const TagKey& key) const;
  // Then a key proves nothing, and the texts must be compared.
  bool is_forgeable() const { return version == kForgeableTagHash; }

  ClusterId cluster{};
  uint8_t version = kTagHashVersion;
};

// The slot of the tag's key, which is the same in every version.
inline size_t slot_of(ClusterId cluster, Bytes tag) {
  return TagHasher{cluster, kForgeableTagHash}(tag).slot();
}

inline constexpr Bytes kForeignKeyRefusal =
    "this cluster has another tag with the same hash: choose another name";

// Stands for all the records of a shard.
inline constexpr TagKey kWholeShard{};

}  // namespace metalog
