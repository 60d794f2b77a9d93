// A slice of the ring, tag by tag, in the order of a run.
#pragma once

#include <array>

#include "server/storage/index/recent.h"

namespace metalog::tag_index {

class SortedSlice {
 public:
  struct Tag {
    TagKey key;
    Space space;
    uint32_t number;  // They count from 0 as they come.
  };

  explicit SortedSlice(const Slice& slice);

  // Null after the last. Replaces `postings` with the tag's, rising. There is at least one.
  const Tag* next(std::vector<Posting>& postings);

 private:
  const Node& node(uint32_t index) const { return slice_.nodes[slice_.begin + index]; }

  void gather();

  const Slice& slice_;
  std::vector<Tag> tags_;
  std::vector<uint32_t> ends_;         // By tag number: where its postings end.
  std::vector<uint32_t> postings_;     // Their indexes in the slice, in the order of `tags_`.
  std::array<Posting, 256> gathered_;  // Those around `next_posting_`.
  size_t next_tag_ = 0;
  size_t next_posting_ = 0;
};

}  // namespace metalog::tag_index
