// For each tag, or each request ID, the sequence numbers of its records. Add them all, `finish`, then look
// up.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace metalog::history {

// Rising sequence numbers.
class SeqList {
 public:
  explicit SeqList(std::span<const uint64_t> seqs) : seqs_(seqs) {}

  auto begin() const { return seqs_.begin(); }
  auto end() const { return seqs_.end(); }
  size_t size() const { return seqs_.size(); }
  bool contains(uint64_t seq) const { return std::ranges::binary_search(seqs_, seq); }
  // Those in (after, upto].
  SeqList between(uint64_t after, uint64_t upto) const {
    return SeqList({above(after), above(std::max(after, upto))});
  }
  // Zero if there is none.
  uint64_t last_upto(uint64_t seq) const {
    const auto later = above(seq);
    return later == begin() ? 0 : *std::prev(later);
  }
  // UINT64_MAX if there is none.
  uint64_t first_after(uint64_t seq) const {
    const auto later = above(seq);
    return later == end() ? UINT64_MAX : *later;
  }

 private:
  std::span<const uint64_t>::iterator above(uint64_t seq) const {
    return std::ranges::upper_bound(seqs_, seq);
  }

  std::span<const uint64_t> seqs_;
};

class SeqLists {
 public:
  void add(uint64_t hash, uint64_t seq) { added_.emplace_back(hash, seq); }

  void finish() {
    std::ranges::sort(added_);
    shift_ = 64 - std::bit_width(added_.size() / 8 + 1);
    bucket_starts_.resize((size_t{1} << (64 - shift_)) + 1);
    hashes_.reserve(added_.size());
    seqs_.reserve(added_.size());
    for (const auto& [hash, seq] : added_) {
      hashes_.push_back(hash);
      seqs_.push_back(seq);
      ++bucket_starts_[(hash >> shift_) + 1];
    }
    std::partial_sum(bucket_starts_.begin(), bucket_starts_.end(), bucket_starts_.begin());
    added_ = decltype(added_)();
  }

  SeqList of(uint64_t hash) const {
    const size_t* bucket = &bucket_starts_[hash >> shift_];
    const auto [first, last] = std::equal_range(hashes_.data() + bucket[0], hashes_.data() + bucket[1], hash);
    return SeqList(std::span(seqs_).subspan(first - hashes_.data(), last - first));
  }

 private:
  std::vector<std::pair<uint64_t, uint64_t>> added_;
  std::vector<uint64_t> hashes_;
  std::vector<uint64_t> seqs_;
  std::vector<size_t> bucket_starts_;  // By a hash's top bits, which saves most of a search's cache misses.
  int shift_ = 0;
};

}  // namespace metalog::history
