// The two orders in which a tag's postings are kept, and how lists of them are joined.
#pragma once

#include <algorithm>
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
inline void drop_repeats(std::vector<Posting>& postings) {
  size_t kept = 0;
  for (const Posting& posting : postings) {
    if (kept == 0 || postings[kept - 1].seq != posting.seq) {
      postings[kept++] = posting;
    } else if (supersedes(posting, postings[kept - 1])) {
      postings[kept - 1] = posting;
    }
  }
  postings.resize(kept);
}

inline void sort_by_seq(std::vector<Posting>& postings) {
  if (!std::is_sorted(postings.begin(), postings.end(), BySeq{})) {
    std::sort(postings.begin(), postings.end(), BySeq{});
  }
  drop_repeats(postings);
}

inline void sort_by_id(const TagKey& tag, std::vector<Posting>& postings) {
  std::erase_if(postings, [&](const Posting& posting) { return !has_id(tag, posting); });
  std::sort(postings.begin(), postings.end(), ById{});
}

}  // namespace metalog::tag_index
