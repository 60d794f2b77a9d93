#include "common/base/hash_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace metalog {

uint64_t hash64_with_avx2(const char* data, size_t size_bytes, uint64_t seed) {
  const uint64_t hash = XXH3_64bits_withSeed(data, size_bytes, seed);
#ifdef __AVX2__
  // g++ 12 leaves this out here. Intel's processors then stall at every later switch between SSE and AVX
  // instructions, which most short calls of memcpy make. See journal/hashes-and-held-steps.md.
  _mm256_zeroupper();
#endif
  return hash;
}

}  // namespace metalog
