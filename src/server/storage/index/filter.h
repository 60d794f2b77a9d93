// A Bloom filter that touches one cache line for each key. Its bits are stored, so its hashes never change.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/base/memory.h"
#include "common/wire/tag.h"

namespace metalog::tag_index {

inline uint64_t mix(uint64_t a, uint64_t b) {
  const __uint128_t product = __uint128_t{a ^ 0x9e3779b97f4a7c15} * (b ^ 0xbf58476d1ce4e5b9);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

// Neighbours in a file share the top bits of their keys, so those can't serve as they are.
inline uint64_t tag_hash(const TagKey& tag) { return mix(tag.high, tag.low); }
inline uint64_t request_hash(uint64_t hash_of_tag, uint32_t id_hash) { return mix(hash_of_tag, id_hash); }

class Filter {
 public:
  // One with no bits may hold anything.
  Filter() = default;
  Filter(std::span<const uint64_t> hashes, size_t bits) : lines_((bits + kLineBits - 1) / kLineBits) {
    if (lines_.empty()) return;
    for (const uint64_t hash : hashes) {
      Line& line = lines_[line_of(hash)];
#pragma GCC unroll 8
      for (size_t word = 0; word < kWords; ++word) line.words[word] |= uint64_t{1} << bit_of(hash, word);
    }
  }
  explicit Filter(Bytes stored) : lines_(stored.size() / sizeof(Line)) {
    if (!lines_.empty()) std::memcpy(lines_.data(), stored.data(), bytes().size());
  }

  bool may_hold(uint64_t hash) const {
    if (lines_.empty()) return true;
    const Line& line = lines_[line_of(hash)];
    uint64_t all = 1;
#pragma GCC unroll 8
    for (size_t word = 0; word < kWords; ++word) all &= line.words[word] >> bit_of(hash, word);
    return all != 0;
  }
  void prefetch(uint64_t hash) const { prefetch_memory(lines_.data() + line_of(hash)); }
  Bytes bytes() const { return {reinterpret_cast<const char*>(lines_.data()), lines_.size() * sizeof(Line)}; }

 private:
  static constexpr size_t kWords = 8;
  static constexpr size_t kLineBits = 64 * kWords;
  struct alignas(64) Line {
    std::array<uint64_t, kWords> words;
  };

  size_t line_of(uint64_t hash) const {
    return static_cast<size_t>((__uint128_t{hash} * lines_.size()) >> 64);
  }
  static uint64_t bit_of(uint64_t hash, size_t word) { return (hash >> (6 * word)) % 64; }

  std::vector<Line> lines_;
};

}  // namespace metalog::tag_index
