// For each hash, the newest node of a list that runs back through the ring. A list ends where it leaves the
// ring, so nothing is ever deleted, and the table is never full.
#pragma once

#include <bit>

#include "server/storage/index/memory/ring.h"

namespace metalog::tag_index {

class Buckets {
 public:
  Buckets(const Ring& ring, size_t count)
      : ring_(ring), mask_(std::bit_ceil(count) - 1), words_(std::bit_ceil(count)) {
    words_.populate();  // They are used at random, so the first batches would fault them all in.
  }

  void prefetch(uint64_t hash) const { prefetch_memory(&words_[hash & mask_]); }
  // Zero if the list is empty.
  Number head(uint64_t hash) const {
    const Number number = words_[hash & mask_] >> kFilterBits;
    return number >= ring_.begin() ? number : 0;
  }
  // The same, but mostly zero too if the list has no node with this hash.
  Number head_for(uint64_t hash) const {
    return (words_[hash & mask_] & bits_of(hash)) == bits_of(hash) ? head(hash) : 0;
  }
  void set_head(uint64_t hash, Number number) {
    uint64_t& word = words_[hash & mask_];
    const uint64_t filter = head(hash) != 0 ? word & ((1 << kFilterBits) - 1) : 0;
    word = number << kFilterBits | filter | bits_of(hash);
  }

 private:
  // A word's low bits are a Bloom filter of the hashes since the list was last empty.
  static constexpr int kFilterBits = 16;
  static uint64_t bits_of(uint64_t hash) {
    return uint64_t{1} << (hash >> 60) | uint64_t{1} << (hash >> 56) % kFilterBits;
  }

  const Ring& ring_;
  const size_t mask_;
  LazyArray<uint64_t> words_;
};

}  // namespace metalog::tag_index
