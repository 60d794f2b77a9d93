// The calls that replace these look the algorithm up or allocate, which costs more than hashing a tag.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <array>
#include <bit>

#include "common/base/hash.h"

namespace metalog {

Hash128 secure_hash128(Bytes bytes, uint64_t seed) {
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, &seed, sizeof(seed));
  SHA256_Update(&context, bytes.data(), bytes.size());
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256_Final(digest.data(), &context);
  return std::bit_cast<std::array<Hash128, 2>>(digest)[0];
}

}  // namespace metalog
