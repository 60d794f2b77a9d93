// A Bloom filter that touches one cache line for each key. Its bits are stored, so its hashes never change.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/base/hash.h"
#include "common/base/memory.h"
#include "common/wire/tag.h"
#include "server/storage/index/files/mirror.h"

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
    for (const uint64_t hash : hashes) add(hash);
  }
  explicit Filter(Bytes stored) : lines_(stored.size() / sizeof(Line)) {
    if (!lines_.empty()) std::memcpy(lines_.data(), stored.data(), bytes().size());
  }

  void add(uint64_t hash) {
    if (lines_.empty()) return;
    Line& line = lines_[line_of(hash)];
#pragma GCC unroll 8
    for (size_t word = 0; word < kWords; ++word) line.words[word] |= uint64_t{1} << bit_of(hash, word);
  }
  bool may_hold(uint64_t hash) const { return lines_.empty() || lines_[line_of(hash)].may_hold(hash); }
  void prefetch(uint64_t hash) const { prefetch_memory(lines_.data() + line_of(hash)); }
  Bytes bytes() const { return {reinterpret_cast<const char*>(lines_.data()), lines_.size() * sizeof(Line)}; }

 private:
  friend class StoredFilter;

  static constexpr size_t kWords = 8;
  static constexpr size_t kLineBits = 64 * kWords;
  struct alignas(64) Line {
    bool may_hold(uint64_t hash) const {
      uint64_t all = 1;
#pragma GCC unroll 8
      for (size_t word = 0; word < kWords; ++word) all &= words[word] >> bit_of(hash, word);
      return all != 0;
    }

    std::array<uint64_t, kWords> words;
  };

  static size_t line_of(uint64_t hash, size_t lines) {
    return static_cast<size_t>((__uint128_t{hash} * lines) >> 64);
  }
  size_t line_of(uint64_t hash) const { return line_of(hash, lines_.size()); }
  static uint64_t bit_of(uint64_t hash, size_t word) { return (hash >> (6 * word)) % 64; }

  std::vector<Line> lines_;
};

// A filter that stays in its file, and is read a piece at a time. Only the pieces' checksums are in memory.
class StoredFilter {
 public:
  StoredFilter() = default;
  StoredFilter(const Filter& filter, uint64_t offset) : whole_{offset, filter.bytes().size()} {
    checksums_.reserve((whole_.size_bytes + kPieceBytes - 1) / kPieceBytes);
    for (size_t at = 0; at < whole_.size_bytes; at += kPieceBytes)
      checksums_.push_back(checksum(filter.bytes().substr(at, kPieceBytes)));
  }

  bool empty() const { return checksums_.empty(); }
  size_t memory_bytes() const { return checksums_.size() * sizeof(uint32_t); }
  Region piece_for(uint64_t hash) const {
    const uint64_t at = byte_of(hash) / kPieceBytes * kPieceBytes;
    return {whole_.offset + at, std::min(kPieceBytes, whole_.size_bytes - at)};
  }
  // These two take the content of that piece.
  bool is_sound(Bytes piece, uint64_t hash) const {
    return checksum(piece) == checksums_[byte_of(hash) / kPieceBytes];
  }
  bool may_hold(Bytes piece, uint64_t hash) const {
    return load<Filter::Line>(piece.data() + byte_of(hash) % kPieceBytes).may_hold(hash);
  }

 private:
  static constexpr uint64_t kPieceBytes = 2048;

  static uint32_t checksum(Bytes piece) { return static_cast<uint32_t>(hash64(piece)); }
  uint64_t byte_of(uint64_t hash) const {
    return Filter::line_of(hash, whole_.size_bytes / sizeof(Filter::Line)) * sizeof(Filter::Line);
  }

  Region whole_;
  std::vector<uint32_t> checksums_;
};

}  // namespace metalog::tag_index
