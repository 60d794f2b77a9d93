#include "common/base/hash.h"

#include <gtest/gtest.h>

#include <string>

namespace metalog {
namespace {

// Each hash seeds the next, so the last depends on all of them. It was computed with Python's hashlib.
TEST(SecureHash, IsSha256AtEverySize) {
  Hash128 hash{7, 0};
  for (std::string bytes; bytes.size() <= 130; bytes += static_cast<char>(200 + bytes.size()))
    hash = secure_hash128(bytes, hash.high ^ hash.low);
  EXPECT_EQ(hash.high, 0x1bf4313cc20a0ccaU);
  EXPECT_EQ(hash.low, 0xa87fdc058e88d3f4U);
}

}  // namespace
}  // namespace metalog
