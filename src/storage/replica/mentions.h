// The tags of the records that a replica holds but hasn't indexed yet, oldest first. They come and go in
// the log's order, so they sit in a ring, chained by hash, and leaving costs nothing.
#pragma once

#include <algorithm>
#include <utility>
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

  void prefetch_chain(const TagKey& tag) const { prefetch_memory(&heads_[chain(tag)]); }
  void prefetch_id_chain(const TagKey& tag, uint32_t id_hash) const {
    prefetch_memory(&heads_[id_chain(tag, id_hash)]);
  }

  void push(const Mention& mention) {
    if (end_ - begin_ == ring_.size()) resize(2 * ring_.size());
    if ((end_ & (kLapsToShrink * ring_.size() - 1)) == 0) shrink_if_sparse();
    (*this)[end_] = mention;
    link(end_++);
    peak_ = std::max(peak_, end_ - begin_);
  }
  void drop_before(uint64_t number) {
    CHECK(begin_ <= number && number <= end_);
    begin_ = number;
  }
  void drop_from(uint64_t number) {
    CHECK(number >= begin_);  // What is settled never rolls back.
    while (end_ > number) {
      const Mention& last = (*this)[--end_];
      heads_[chain(last.tag)] = last.previous;
      heads_[id_chain(last.tag, last.id_hash)] = last.previous_by_id;
    }
  }

  // None of these walks all of a tag's mentions: behind a stall, a hot tag has thousands.
  bool has(const TagKey& tag) const {
    if (begin_ == end_) return false;
    for (uint64_t number = heads_[chain(tag)]; number >= begin_; number = (*this)[number].previous) {
      if ((*this)[number].tag == tag) return true;
    }
    return false;
  }

  // The tag has no mention below this. It is the oldest one's offset, unless there are many.
  Offset none_below(const TagKey& tag, Offset if_none) const {
    if (begin_ == end_) return if_none;
    Offset oldest = if_none;
    size_t seen = 0;
    for (uint64_t number = heads_[chain(tag)]; number >= begin_; number = (*this)[number].previous) {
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
    for (uint64_t number = heads_[id_chain(tag, id_hash)]; number >= begin_;) {
      const Mention& mention = (*this)[number];
      number = mention.previous_by_id;
      if (mention.tag == tag && mention.id_hash == id_hash) visit(mention);
    }
  }

 private:
  static constexpr size_t kLeastSize = 8;
  static constexpr size_t kLapsToShrink = 16;
  // Half of them are by tag, and half by ID.
  static constexpr size_t kChainsPerMention = 4;
  static constexpr size_t kLongestWalk = 32;

  size_t chain(const TagKey& tag) const { return 2 * tag.high & (heads_.size() - 1); }
  size_t id_chain(const TagKey& tag, uint32_t id_hash) const {
    return (2 * (tag.high ^ id_hash) + 1) & (heads_.size() - 1);
  }

  void link(uint64_t number) {
    Mention& mention = (*this)[number];
    mention.previous = std::exchange(heads_[chain(mention.tag)], number);
    mention.previous_by_id = std::exchange(heads_[id_chain(mention.tag, mention.id_hash)], number);
  }

  // A ring that a backlog has left large would miss the cache at every step.
  void shrink_if_sparse() {
    const uint64_t peak = std::max(std::exchange(peak_, 0), end_ - begin_);
    if (ring_.size() > kLeastSize && 4 * peak <= ring_.size()) resize(ring_.size() / 2);
  }

  // The chains grow with the ring, so they stay short under a backlog.
  void resize(size_t size) {
    CHECK(end_ - begin_ < size);
    const std::vector<Mention> old = std::exchange(ring_, std::vector<Mention>(size));
    heads_ = std::vector<uint64_t>(kChainsPerMention * size);
    for (uint64_t number = begin_; number < end_; ++number) {
      (*this)[number] = old[number & (old.size() - 1)];
      link(number);
    }
  }

  std::vector<Mention> ring_ = std::vector<Mention>(kLeastSize);
  std::vector<uint64_t> heads_ = std::vector<uint64_t>(kChainsPerMention * kLeastSize);
  uint64_t peak_ = 0;  // The most that it has held lately.
  uint64_t begin_ = 1;
  uint64_t end_ = 1;
};

}  // namespace metalog::storage
