// The names and data of the benchmark's records. Data follows from tag and ID, so any reader can check it.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/random.h"
#include "metalog/types.h"

namespace metalog::bench {

// Every tag of the benchmark begins with this.
inline constexpr Bytes kTagPrefix = "bench/";
inline constexpr size_t kLeastDataBytes = 8;

// A prefix and a number in hexadecimal, without allocation.
class Name {
 public:
  static constexpr size_t kMaxPrefixBytes = 64;

  Name() = default;
  Name(Bytes prefix, uint64_t number);
  Bytes view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, kMaxPrefixBytes + 16> bytes_;
  uint8_t size_ = 0;
};

uint64_t seed_of(Bytes tag, Bytes id);
// Overwrites `out` with incompressible bytes.
Bytes make_data(Buffer& out, uint64_t seed, size_t size);
// For any size. The bytes depend on the size too, so data that is cut short doesn't pass.
bool is_data_of(uint64_t seed, Bytes data, Buffer& scratch);

// Ranks from 0, the commonest, with exponent 0.99.
class Zipf {
 public:
  explicit Zipf(size_t count);
  size_t draw(Random& random) const;

 private:
  std::vector<double> cumulative_;
};

}  // namespace metalog::bench
