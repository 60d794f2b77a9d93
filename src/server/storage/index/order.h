// The two orders in which a tag's postings are kept, and how lists of them are joined.
#pragma once

#include <algorithm>
#include <span>
#include <tuple>
#include <vector>

#include "server/storage/index/index.h"

namespace metalog::tag_index {

// Stands for a shard from one `drop` to the next, so that dropping touches no posting. Never zero.
using Space = uint32_t;

struct BySeq {
  bool operator()(const Posting& a, const Posting& b) const { return a.seq < b.seq; }
};

struct ById {
  bool operator()(const Posting& a, const Posting& b) const {
    return std::tie(a.id_hash, a.seq) < std::tie(b.id_hash, b.seq);
  }
};

// The whole shard's postings use the field for something else.
inline bool has_id(const TagKey& tag, const Posting& posting) {
  return posting.id_hash != 0 && tag != kWholeShard;
}

// Of two postings for one record, the later location counts. A marker has the earliest.
inline bool supersedes(const Posting& a, const Posting& b) {
  return a.location.position > b.location.position;
}

// Leaves one of each stretch of postings with the same sequence number.
inline void drop_repeats(std::vector<Posting>& postings, size_t first = 0) {
  size_t kept = first;
  for (const Posting& posting : std::span(postings).subspan(first)) {
    if (kept == first || postings[kept - 1].seq != posting.seq) {
      postings[kept++] = posting;
    } else if (supersedes(posting, postings[kept - 1])) {
      postings[kept - 1] = posting;
    }
  }
  postings.resize(kept);
}

// Those from `first` on.
inline void sort_by_seq(std::vector<Posting>& postings, size_t first = 0) {
  const std::span sorted = std::span(postings).subspan(first);
  if (!std::ranges::is_sorted(sorted, BySeq{})) std::ranges::sort(sorted, BySeq{});
  drop_repeats(postings, first);
}

inline void sort_by_id(const TagKey& tag, std::vector<Posting>& postings) {
  std::erase_if(postings, [&](const Posting& posting) { return !has_id(tag, posting); });
  std::sort(postings.begin(), postings.end(), ById{});
}

}  // namespace metalog::tag_index
