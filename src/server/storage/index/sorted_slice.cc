#include "server/storage/index/sorted_slice.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace metalog::tag_index {
namespace {

struct InRunOrder {
  bool operator()(const SortedSlice::Tag& a, const SortedSlice::Tag& b) const {
    const auto top = [](const SortedSlice::Tag& tag) { return __uint128_t{tag.space} << 64 | tag.key.high; };
    if (top(a) == top(b)) [[unlikely]] {
      return a.key.low < b.key.low;
    }
    return top(a) < top(b);
  }
};

}  // namespace

// Only the tags are sorted. Their postings are then dealt out by counting.
SortedSlice::SortedSlice(const Slice& slice) : slice_(slice) {
  constexpr uint32_t kRolledBack = 1U << 31;
  const auto size = static_cast<uint32_t>(slice.end - slice.begin);
  std::vector<uint32_t> tag_of(size);
  for (uint32_t at = 0; at < size; ++at) {
    const Node& posting = node(at);
    CHECK(!posting.is_pending());
    const bool is_first = posting.previous == 0 || posting.previous > at;
    const uint32_t number = is_first ? tags_.size() : tag_of[at - posting.previous] & ~kRolledBack;
    if (is_first) {
      tags_.push_back({posting.tag, posting.space, number});
      ends_.push_back(0);
    }
    tag_of[at] = posting.is_ordered() ? number : number | kRolledBack;
    ends_[number] += posting.is_ordered() ? 1 : 0;
  }
  std::erase_if(tags_, [&](const Tag& tag) { return ends_[tag.number] == 0; });
  boost::sort::pdqsort_branchless(tags_.begin(), tags_.end(), InRunOrder{});
  uint32_t total = 0;
  for (const Tag& tag : tags_) total += std::exchange(ends_[tag.number], total);
  postings_.resize(total);
  for (uint32_t at = 0; at < size; ++at) {
    if (tag_of[at] < kRolledBack) postings_[ends_[tag_of[at]]++] = at;
  }
}

// In a tight loop their cache misses overlap.
void SortedSlice::gather() {
  const size_t count = std::min(gathered_.size(), postings_.size() - next_posting_);
  for (size_t i = 0; i < count; ++i) prefetch_memory(&node(postings_[next_posting_ + i]));
  for (size_t i = 0; i < count; ++i) gathered_[i] = node(postings_[next_posting_ + i]).posting();
}

const SortedSlice::Tag* SortedSlice::next(std::vector<Posting>& postings) {
  if (next_tag_ == tags_.size()) return nullptr;
  const Tag& tag = tags_[next_tag_++];
  postings.clear();
  for (; next_posting_ < ends_[tag.number]; ++next_posting_) {
    if (next_posting_ % gathered_.size() == 0) gather();
    postings.push_back(gathered_[next_posting_ % gathered_.size()]);
  }
  sort_by_seq(postings);
  return &tag;
}

}  // namespace metalog::tag_index
