// Hashes that are stored or sent, and so must never change: XXH3.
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

}  // namespace metalog
