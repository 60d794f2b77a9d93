// A slice of a table, tag by tag, in the order of a run.
#pragma once

#include "server/storage/index/recent.h"

namespace metalog::tag_index {

class SortedSlice {
 public:
  struct Tag {
    TagKey key;
    Space space;
    uint32_t number;
  };

  explicit SortedSlice(const Slice& slice);

  // Null after the last. Replaces `postings` with the tag's, rising.
  const Tag* next(std::vector<Posting>& postings);

 private:
  const Table& table_;
  std::vector<Tag> tags_;
  std::vector<uint32_t> ends_;      // By tag number: where its postings end.
  std::vector<uint32_t> postings_;  // Their numbers, in the order of `tags_`.
  size_t next_tag_ = 0;
  size_t next_posting_ = 0;
};

}  // namespace metalog::tag_index
