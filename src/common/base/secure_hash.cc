// The calls that replace these look the algorithm up or allocate, which costs more than hashing a tag.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "common/base/hash.h"

namespace metalog {
namespace {

// SHA-256 pads a message with this byte, then zeros, and then its size in bits as a big-endian u64.
constexpr unsigned char kEndOfMessage = 0x80;
constexpr size_t kSizeAt = SHA256_CBLOCK - sizeof(uint64_t);

// Most tags fit one block, and OpenSSL's buffering and padding would add a third to its cost.
Hash128 hash_one_block(SHA256_CTX& context, Bytes bytes, uint64_t seed) {
  using boost::endian::native_to_big;
  std::array<unsigned char, SHA256_CBLOCK> block{};
  std::memcpy(block.data(), &seed, sizeof(seed));
  if (!bytes.empty()) std::memcpy(&block[sizeof(seed)], bytes.data(), bytes.size());
  const size_t size_bytes = sizeof(seed) + bytes.size();
  block[size_bytes] = kEndOfMessage;
  boost::endian::store_big_u64(&block[kSizeAt], 8 * size_bytes);
  SHA256_Transform(&context, block.data());
  return {native_to_big(uint64_t{context.h[0]} << 32 | context.h[1]),
          native_to_big(uint64_t{context.h[2]} << 32 | context.h[3])};
}

}  // namespace

Hash128 secure_hash128(Bytes bytes, uint64_t seed) {
  SHA256_CTX context;
  SHA256_Init(&context);
  if (sizeof(seed) + bytes.size() < kSizeAt) return hash_one_block(context, bytes, seed);
  SHA256_Update(&context, &seed, sizeof(seed));
  SHA256_Update(&context, bytes.data(), bytes.size());
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256_Final(digest.data(), &context);
  return std::bit_cast<std::array<Hash128, 2>>(digest)[0];
}

}  // namespace metalog
