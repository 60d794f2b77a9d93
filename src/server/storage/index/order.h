// The two orders in which a tag's postings are kept, and how lists of them are joined.
#pragma once

#include <algorithm>
#include <functional>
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

// Keeps one of the postings that stand together with the same sequence number, and returns how many are left.
inline size_t drop_repeats(std::span<Posting> postings) {
  size_t kept = 0;
  for (const Posting& posting : postings) {
    if (kept == 0 || postings[kept - 1].seq != posting.seq) {
      postings[kept++] = posting;
    } else if (supersedes(posting, postings[kept - 1])) {
      postings[kept - 1] = posting;
    }
  }
  return kept;
}

// It drops repeats too, so the result may be shorter.
inline std::span<Posting> sorted_by_seq(std::span<Posting> postings) {
  if (std::ranges::adjacent_find(postings, std::not_fn(BySeq{})) == postings.end()) return postings;
  std::ranges::sort(postings, BySeq{});
  return postings.first(drop_repeats(postings));
}

// Those from `first` on.
inline void sort_by_seq(std::vector<Posting>& postings, size_t first = 0) {
  postings.resize(first + sorted_by_seq(std::span(postings).subspan(first)).size());
}

inline void sort_by_id(const TagKey& tag, std::vector<Posting>& postings) {
  std::erase_if(postings, [&](const Posting& posting) { return !has_id(tag, posting); });
  std::sort(postings.begin(), postings.end(), ById{});
}

}  // namespace metalog::tag_index
