// The tags of the records that a replica holds but hasn't indexed yet, oldest first. They come and go in
// the log's order, so they sit in a ring, chained by hash, and leaving costs nothing.
#pragma once

#include <vector>

#include "base/check.h"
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
  uint64_t previous_by_id = 0;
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
    mention.previous_by_id = std::exchange(id_heads_[id_chain(mention.tag, mention.id_hash)], end_);
    (*this)[end_++] = mention;
  }
  void drop_before(uint64_t number) {
    CHECK(begin_ <= number && number <= end_);
    begin_ = number;
  }
  void drop_from(uint64_t number) {
    CHECK(number >= begin_);  // What is settled never rolls back.
    while (end_ > number) {
      const Mention& last = (*this)[--end_];
      heads_[last.tag.high % kChains] = last.previous;
      id_heads_[id_chain(last.tag, last.id_hash)] = last.previous_by_id;
    }
  }

  // None of these walks all of a tag's mentions: behind a stall, a hot tag has thousands.
  bool has(const TagKey& tag) const {
    if (begin_ == end_) return false;
    for (uint64_t number = heads_[tag.high % kChains]; number >= begin_; number = (*this)[number].previous) {
      if ((*this)[number].tag == tag) return true;
    }
    return false;
  }

  // The tag has no mention below this. It is the oldest one's offset, unless there are many.
  Offset none_below(const TagKey& tag, Offset if_none) const {
    if (begin_ == end_) return if_none;
    Offset oldest = if_none;
    size_t seen = 0;
    for (uint64_t number = heads_[tag.high % kChains]; number >= begin_; number = (*this)[number].previous) {
      if ((*this)[number].tag != tag) continue;
      if (++seen > kLongestWalk) return (*this)[begin_].offset;
      oldest = (*this)[number].offset;
    }
    return oldest;
  }

  // Newest first.
  template <class Visit>
  void for_each_with_id(const TagKey& tag, uint32_t id_hash, Visit visit) const {
    if (begin_ == end_) return;
    for (uint64_t number = id_heads_[id_chain(tag, id_hash)]; number >= begin_;) {
      const Mention& mention = (*this)[number];
      number = mention.previous_by_id;
      if (mention.tag == tag && mention.id_hash == id_hash) visit(mention);
    }
  }

 private:
  static constexpr size_t kChains = 1024;
  static constexpr size_t kWriteAhead = 8;
  static constexpr size_t kLongestWalk = 32;

  static size_t id_chain(const TagKey& tag, uint32_t id_hash) { return (tag.high ^ id_hash) % kChains; }

  void grow() {
    std::vector<Mention> larger(2 * ring_.size());
    for (uint64_t number = begin_; number < end_; ++number) {
      larger[number & (larger.size() - 1)] = (*this)[number];
    }
    ring_ = std::move(larger);
  }

  std::vector<Mention> ring_ = std::vector<Mention>(16);
  std::vector<uint64_t> heads_ = std::vector<uint64_t>(kChains);
  std::vector<uint64_t> id_heads_ = std::vector<uint64_t>(kChains);
  uint64_t begin_ = 1;
  uint64_t end_ = 1;
};

}  // namespace metalog::storage
