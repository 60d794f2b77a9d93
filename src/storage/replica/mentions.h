// The tags of the records that a replica holds but hasn't indexed yet, oldest first. They come and go in
// the log's order, so they sit in a ring, chained by hash, and leaving costs nothing.
#pragma once

#include <vector>

#include "base/memory.h"
#include "storage/lookup.h"
#include "wire/tag.h"

namespace metalog::storage {

struct Mention {
  TagKey tag;
  Offset offset;
  Ordinal ordinal;
  Location location;
  uint32_t id_hash = 0;  // Zero unless this is the record's home tag.
  uint64_t previous = 0;
};

class Mentions {
 public:
  // Mentions are numbered from 1, and those in [begin, end) are present.
  uint64_t begin() const { return begin_; }
  uint64_t end() const { return end_; }
  Mention& operator[](uint64_t number) { return ring_[number & (ring_.size() - 1)]; }
  const Mention& operator[](uint64_t number) const { return ring_[number & (ring_.size() - 1)]; }

  void prefetch_chain(const TagKey& tag) const { prefetch_memory(&heads_[tag.high % kChains]); }

  void push(Mention mention) {
    if (end_ - begin_ == ring_.size()) grow();
    prefetch_memory(&(*this)[end_ + kWriteAhead]);
    mention.previous = std::exchange(heads_[mention.tag.high % kChains], end_);
    (*this)[end_++] = mention;
  }
  void drop_before(uint64_t number) { begin_ = number; }
  void drop_from(uint64_t number) {
    while (end_ > number) {
      const Mention& last = (*this)[--end_];
      heads_[last.tag.high % kChains] = last.previous;
    }
  }

  // Newest first.
  template <class Visit>
  void for_each(const TagKey& tag, Visit visit) const {
    if (begin_ == end_) return;
    for (uint64_t number = heads_[tag.high % kChains]; number >= begin_; number = (*this)[number].previous) {
      if ((*this)[number].tag == tag) visit((*this)[number]);
    }
  }

 private:
  static constexpr size_t kChains = 1024;
  static constexpr size_t kWriteAhead = 8;

  void grow() {
    std::vector<Mention> larger(2 * ring_.size());
    for (uint64_t number = begin_; number < end_; ++number) {
      larger[number & (larger.size() - 1)] = (*this)[number];
    }
    ring_ = std::move(larger);
  }

  std::vector<Mention> ring_ = std::vector<Mention>(16);
  std::vector<uint64_t> heads_ = std::vector<uint64_t>(kChains);
  uint64_t begin_ = 1;
  uint64_t end_ = 1;
};

}  // namespace metalog::storage
