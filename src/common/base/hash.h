// Hashes that are stored or sent, and so must never change. All but the last are XXH3.
#pragma once

#include <cstdint>

#include "common/base/buffer.h"

namespace metalog {

struct Hash128 {
  uint64_t high = 0;
  uint64_t low = 0;
};

uint64_t hash64(Bytes bytes, uint64_t seed = 0);
Hash128 hash128(Bytes bytes, uint64_t seed);
// For inputs that someone may choose so that they collide: the first half of SHA-256 of the seed and the
// bytes.
Hash128 secure_hash128(Bytes bytes, uint64_t seed);

}  // namespace metalog
