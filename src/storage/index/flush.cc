#include "storage/index/flush.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace metalog::tag_index {
namespace {

constexpr size_t kPrefetchDistance = 16;

struct SliceTag {
  TagKey key;
  Space space;
  uint32_t number;
};

// Only the tags are sorted. Their postings are then dealt out by counting.
struct SortedSlice {
  explicit SortedSlice(const Slice& slice) : ends(slice.tags + 1), postings(slice.upto - slice.after) {
    const Table& table = *slice.table;
    for (uint32_t at = slice.after + 1; at <= slice.upto; ++at) ++ends[table.tag_of(at)];
    for (uint32_t number = 1; number <= slice.tags; ++number) {
      if (ends[number] != 0) tags.push_back({table.entry(number).tag, table.entry(number).space, number});
    }
    boost::sort::pdqsort_branchless(tags.begin(), tags.end(), [](const SliceTag& a, const SliceTag& b) {
      const auto top = [](const SliceTag& tag) { return __uint128_t{tag.space} << 64 | tag.key.high; };
      if (top(a) == top(b)) [[unlikely]] {
        return a.key.low < b.key.low;
      }
      return top(a) < top(b);
    });
    uint32_t total = 0;
    for (const SliceTag& tag : tags) total += std::exchange(ends[tag.number], total);
    for (uint32_t at = slice.after + 1; at <= slice.upto; ++at) postings[ends[table.tag_of(at)]++] = at;
  }

  std::vector<SliceTag> tags;
  std::vector<uint32_t> ends;      // By tag number: where its postings end.
  std::vector<uint32_t> postings;  // Their numbers, in the order of `tags`.
};

void write_tag(RunWriter& writer, const TagKey& tag, std::vector<Posting>& postings) {
  sort_by_seq(postings);
  writer.begin_tag(tag);
  for (const Posting& posting : postings) writer.add(posting);
  if (!writer.end_postings()) return;
  sort_by_id(tag, postings);
  for (const Posting& posting : postings) writer.add_id(posting);
  writer.end_ids();
}

}  // namespace

Result<std::shared_ptr<Run>> flush(const Slice& slice, const Checkpoint& checkpoint,
                                   const RunTarget& target) {
  const SortedSlice sorted(slice);
  RunWriter writer(target);
  std::vector<Posting> postings;
  size_t next = 0;
  for (auto tag = sorted.tags.begin(); tag != sorted.tags.end();) {
    const Space space = tag->space;
    const bool live = checkpoint.trims_of(space) != nullptr;
    writer.begin_part(space, {});
    for (; tag != sorted.tags.end() && tag->space == space; ++tag) {
      postings.clear();
      for (; next < sorted.ends[tag->number]; ++next) {
        slice.table->prefetch_posting(
            sorted.postings[std::min(next + kPrefetchDistance, sorted.postings.size() - 1)]);
        postings.push_back(slice.table->posting(sorted.postings[next]));
      }
      if (live) write_tag(writer, tag->key, postings);
    }
    writer.end_part();
  }
  return writer.finish();
}

}  // namespace metalog::tag_index
