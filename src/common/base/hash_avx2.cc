#include "common/base/hash_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace metalog {

uint64_t hash64_with_avx2(const char* data, size_t size_bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size_bytes, seed);
}

}  // namespace metalog
