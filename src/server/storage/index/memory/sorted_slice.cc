#include "server/storage/index/memory/sorted_slice.h"

#include "server/storage/index/memory/key_sort.h"

namespace metalog::tag_index {
namespace {

constexpr uint32_t kNodesAhead = 32;
constexpr size_t kGatheredAtOnce = 256;
constexpr uint32_t kRolledBack = 1U << 31;

void sort_in_run_order(std::span<SortedSlice::Tag> tags) {
  boost::unordered_flat_map<Space, uint32_t> ranks;
  std::vector<Space> spaces;
  for (const SortedSlice::Tag& tag : tags) {
    if (ranks.try_emplace(tag.space).second) spaces.push_back(tag.space);
  }
  std::ranges::sort(spaces);
  for (uint32_t rank = 0; const Space space : spaces) ranks[space] = rank++;
  std::vector<SortedSlice::Tag> by_space(tags.size());
  const auto rank_of = [&](const SortedSlice::Tag& tag) { return ranks.find(tag.space)->second; };
  uint32_t begin = 0;
  for (const uint32_t end : deal_out(tags, spaces.size(), rank_of, std::span(by_space))) {
    sort_by_key(std::span(by_space).subspan(begin, end - begin), tags.subspan(begin, end - begin));
    begin = end;
  }
}

}  // namespace

// Only the tags are sorted. Their postings are then dealt out by counting.
SortedSlice::SortedSlice(const Slice& slice) : slice_(slice) {
  const auto size = static_cast<uint32_t>(slice.end - slice.begin);
  // Whether a node is its tag's first can't be predicted, and each wrong guess would expose a cache miss. So
  // every node is taken for a new tag, which then counts or not.
  std::vector<uint32_t> tag_of(size);
  uint32_t tags = 0;
  for (uint32_t at = 0; at < size; ++at) {
    prefetch_memory(&node(std::min(at + kNodesAhead, size - 1)));
    const Node& posting = node(at);
    CHECK(!posting.is_pending());
    if (tags == tags_.size()) tags_.resize(tags_.size() + kGatheredAtOnce);
    tags_[tags] = {posting.tag, posting.space, tags};
    tag_of[at] = tags;
    const uint32_t back = posting.previous * (posting.previous <= at);
    tag_of[at] = (tag_of[at - back] & ~kRolledBack) | (posting.is_ordered() ? 0 : kRolledBack);
    tags += back == 0;
  }
  tags_.resize(tags);

  std::vector<uint32_t> places(tags);
  for (const uint32_t tag : tag_of) places[tag & ~kRolledBack] += tag < kRolledBack;
  std::erase_if(tags_, [&](const Tag& tag) { return places[tag.end] == 0; });
  sort_in_run_order(tags_);
  uint32_t total = 0;
  for (Tag& tag : tags_) {
    total += std::exchange(places[tag.end], total);
    tag.end = total;
  }
  order_.resize(total);
  for (uint32_t at = 0; at < size; ++at) {
    if (tag_of[at] < kRolledBack) order_[places[tag_of[at]]++] = at;
  }
}

// In a tight loop their cache misses overlap.
void SortedSlice::gather() {
  first_gathered_ = next_posting_;
  size_t last = next_tag_;
  while (last + 1 < tags_.size() && tags_[last].end < first_gathered_ + kGatheredAtOnce) ++last;
  gathered_.resize(tags_[last].end - first_gathered_);
  for (size_t i = 0; i < gathered_.size(); ++i) {
    const Number later =
        slice_.begin + order_[std::min(first_gathered_ + i + kNodesAhead, order_.size() - 1)];
    prefetch_memory(&slice_.nodes[later]);
    prefetch_memory(&slice_.nodes.id_check(later));
    slice_.nodes.copy(slice_.begin + order_[first_gathered_ + i], gathered_[i]);
  }
}

const SortedSlice::Tag* SortedSlice::next(std::span<Posting>& postings) {
  if (next_tag_ == tags_.size()) return nullptr;
  if (next_posting_ == first_gathered_ + gathered_.size()) gather();
  const Tag& tag = tags_[next_tag_++];
  postings = std::span(gathered_).subspan(next_posting_ - first_gathered_, tag.end - next_posting_);
  postings = sorted_by_seq(postings);
  next_posting_ = tag.end;
  return &tag;
}

}  // namespace metalog::tag_index
