#include "server/storage/index/sorted_slice.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace metalog::tag_index {
namespace {

constexpr size_t kPrefetchDistance = 48;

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
SortedSlice::SortedSlice(const Slice& slice)
    : table_(*slice.table), ends_(slice.tags + 1), postings_(slice.upto - slice.after) {
  for (uint32_t at = slice.after + 1; at <= slice.upto; ++at) ++ends_[table_.tag_of(at)];
  for (uint32_t number = 1; number <= slice.tags; ++number) {
    if (ends_[number] != 0) tags_.push_back({table_.entry(number).tag, table_.entry(number).space, number});
  }
  boost::sort::pdqsort_branchless(tags_.begin(), tags_.end(), InRunOrder{});
  uint32_t total = 0;
  for (const Tag& tag : tags_) total += std::exchange(ends_[tag.number], total);
  CHECK(total == postings_.size());  // Every posting's tag was there when the slice was frozen.
  for (uint32_t at = slice.after + 1; at <= slice.upto; ++at) postings_[ends_[table_.tag_of(at)]++] = at;
}

const SortedSlice::Tag* SortedSlice::next(std::vector<Posting>& postings) {
  if (next_tag_ == tags_.size()) return nullptr;
  const Tag& tag = tags_[next_tag_++];
  postings.clear();
  for (; next_posting_ < ends_[tag.number]; ++next_posting_) {
    table_.prefetch_posting(postings_[std::min(next_posting_ + kPrefetchDistance, postings_.size() - 1)]);
    postings.push_back(table_.posting(postings_[next_posting_]));
  }
  sort_by_seq(postings);
  return &tag;
}

}  // namespace metalog::tag_index
