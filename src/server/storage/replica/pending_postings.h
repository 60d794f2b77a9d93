// The tags of the records that a replica holds but hasn't indexed yet, oldest first. They come and go in
// the log's order, so they sit in a ring, chained by hash, and leaving costs nothing. They are chained only
// when a lookup comes, since a follower is never asked for IDs, and often for nothing.
#pragma once

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "common/base/check.h"
#include "common/base/memory.h"
#include "common/wire/tag.h"
#include "server/storage/lookup.h"

namespace metalog::storage {

struct alignas(kCacheLineBytes) PendingPosting {
  TagKey tag;
  Offset offset;
  Ordinal ordinal;
  Location location;
  uint32_t id_hash = 0;                    // Zero unless this is the record's home tag.
  mutable std::array<uint32_t, 2> back{};  // For each key, how far back its chain goes on. Zero at the end.
};

class PendingPostings {
 public:
  // Pending postings are numbered from 1, and those in [begin, end) are present.
  uint64_t begin() const { return begin_; }
  uint64_t end() const { return end_; }
  PendingPosting& operator[](uint64_t number) { return ring_[number & (ring_.size() - 1)]; }
  const PendingPosting& operator[](uint64_t number) const { return ring_[number & (ring_.size() - 1)]; }

  void prefetch_chain(const TagKey& tag) const {
    if (begin_ != end_) prefetch_memory(&head(kTag, tag, 0));
  }
  void prefetch_id_chain(const TagKey& tag, uint32_t id_hash) const {
    prefetch_memory(&head(kId, tag, id_hash));
  }

  void push(const PendingPosting& pending_posting) {
    if (end_ - begin_ == ring_.size()) resize(2 * ring_.size());
    if ((end_ & (kLapsToShrink * ring_.size() - 1)) == 0) shrink_if_sparse();
    (*this)[end_++] = pending_posting;
    peak_ = std::max(peak_, end_ - begin_);
  }
  void drop_before(uint64_t number) {
    CHECK(begin_ <= number && number <= end_);
    begin_ = number;
  }
  void drop_from(uint64_t number) {
    CHECK(begin_ <= number && number <= end_);  // What is settled never rolls back.
    if (std::exchange(end_, number) != number) unchain();
  }

  // None of these walks all of a tag's pending postings: behind a stall, a hot tag has thousands.
  bool has(const TagKey& tag) const {
    for (uint64_t number = newest(kTag, tag, 0); number >= begin_; number = previous(kTag, number)) {
      if ((*this)[number].tag == tag) return true;
    }
    return false;
  }

  // The tag has no pending posting below this. It is the oldest one's offset, unless there are many.
  Offset none_below(const TagKey& tag, Offset if_none) const {
    Offset oldest = if_none;
    size_t seen = 0;
    for (uint64_t number = newest(kTag, tag, 0); number >= begin_; number = previous(kTag, number)) {
      if ((*this)[number].tag != tag) continue;
      if (++seen > kLongestWalk) return (*this)[begin_].offset;
      oldest = (*this)[number].offset;
    }
    return oldest;
  }

  // Newest first.
  template <class Visit>
  void for_each_with_id(const TagKey& tag, uint32_t id_hash, Visit visit) const {
    for (uint64_t number = newest(kId, tag, id_hash); number >= begin_; number = previous(kId, number)) {
      const PendingPosting& pending_posting = (*this)[number];
      if (pending_posting.tag == tag && pending_posting.id_hash == id_hash) visit(pending_posting);
    }
  }

 private:
  enum Key : uint8_t { kTag, kId };

  static constexpr size_t kLeastSize = 8;
  static constexpr size_t kLapsToShrink = 16;
  // Half of them are for each key.
  static constexpr size_t kChainsPerPendingPosting = 4;
  static constexpr size_t kLongestWalk = 32;

  uint64_t& head(Key key, const TagKey& tag, uint32_t id_hash) const {
    const size_t chains = heads_.size() / 2;
    return heads_[key * chains + ((tag.high ^ (key == kId ? id_hash : 0)) & (chains - 1))];
  }

  // These two return a number below `begin` at the end of a chain.
  uint64_t newest(Key key, const TagKey& tag, uint32_t id_hash) const {
    if (begin_ == end_) return 0;
    for (uint64_t number = std::max(begin_, std::exchange(chained_[key], end_)); number < end_; ++number) {
      const PendingPosting& pending_posting = (*this)[number];
      const uint64_t before = std::exchange(head(key, pending_posting.tag, pending_posting.id_hash), number);
      pending_posting.back[key] = before >= begin_ ? static_cast<uint32_t>(number - before) : 0;
    }
    return head(key, tag, id_hash);
  }
  uint64_t previous(Key key, uint64_t number) const {
    const uint32_t back = (*this)[number].back[key];
    return back == 0 ? 0 : number - back;
  }

  // The chains grow with the ring, so they stay short under a backlog.
  void unchain() {
    heads_ = std::vector<uint64_t>(kChainsPerPendingPosting * ring_.size());
    chained_ = {};
  }

  // A ring that a backlog has left large would miss the cache at every step.
  void shrink_if_sparse() {
    const uint64_t peak = std::max(std::exchange(peak_, 0), end_ - begin_);
    if (ring_.size() > kLeastSize && 4 * peak <= ring_.size()) resize(ring_.size() / 2);
  }

  void resize(size_t size) {
    CHECK(end_ - begin_ < size && size <= UINT32_MAX);
    const std::vector<PendingPosting> old = std::exchange(ring_, std::vector<PendingPosting>(size));
    for (uint64_t number = begin_; number < end_; ++number) (*this)[number] = old[number & (old.size() - 1)];
    unchain();
  }

  std::vector<PendingPosting> ring_ = std::vector<PendingPosting>(kLeastSize);
  uint64_t begin_ = 1;
  uint64_t end_ = 1;
  uint64_t peak_ = 0;  // The most that it has held lately.
  mutable std::vector<uint64_t> heads_ = std::vector<uint64_t>(kChainsPerPendingPosting * kLeastSize);
  mutable std::array<uint64_t, 2>
      chained_{};  // For each key, the first pending posting that its chains lack.
};

}  // namespace metalog::storage
