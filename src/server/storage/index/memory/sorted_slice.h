// A slice of the ring, tag by tag, in the order of a run.
#pragma once

#include "server/storage/index/memory/recent.h"

namespace metalog::tag_index {

class SortedSlice {
 public:
  struct Tag {
    TagKey key;
    Space space;
    uint32_t end;  // Of its postings. Until the tags are sorted, it counts them from 0 as they came.
  };

  explicit SortedSlice(const Slice& slice);

  // Null after the last. `postings` are the tag's, rising, until the next call. There is at least one.
  const Tag* next(std::span<Posting>& postings);

 private:
  const Node& node(uint32_t index) const { return slice_.nodes[slice_.begin + index]; }
  void gather();

  const Slice& slice_;
  std::vector<Tag> tags_;
  std::vector<uint32_t> order_;  // The nodes' indexes in the slice, in the order of `tags_`.
  size_t next_tag_ = 0;
  size_t next_posting_ = 0;
  std::vector<Posting> gathered_;  // Those of a few whole tags,
  size_t first_gathered_ = 0;      // from this one on.
};

}  // namespace metalog::tag_index
