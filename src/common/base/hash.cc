#include "common/base/hash.h"

#include "common/base/hash_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace metalog {

uint64_t hash64(Bytes bytes, uint64_t seed) {
#ifdef __x86_64__
  // Only long inputs are hashed with vectors.
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2"))
    return hash64_with_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Hash128 hash128(Bytes bytes, uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return {.high = hash.high64, .low = hash.low64};
}

}  // namespace metalog
