// Lookups over all that holds a shard's postings: the ring, and the cold runs.
#pragma once

#include "server/storage/index/lookup/part_search.h"
#include "server/storage/index/memory/recent.h"

namespace metalog::tag_index {

// Where some postings lie.
struct Bounds {
  void add(uint64_t key_high, SeqNum seq) {
    max_key_high = std::max(max_key_high, key_high);
    min_seq = std::min(min_seq, seq);
  }
  bool reaches(const TagKey& from, SeqNum before) const {
    return min_seq < before && max_key_high >= from.high;
  }

  uint64_t max_key_high = 0;
  SeqNum min_seq = SeqNum::max();
};

struct ShardView : RecentShard {
  std::vector<Part*> parts;  // In every run.
  std::vector<Part*> cold;   // Those whose generation has left memory, newest first.
  SeqNum cold_max_seq;       // Of those.
  Bounds unfrozen;           // Of the postings in no checkpoint yet,
  Bounds unwritten;          // and of those in one that `parts` lacks.
};

// The calls are as in Index, but return false to wait.
class Search {
 public:
  Search(Recent& recent, BlockCache& cache) : recent_(recent), cache_(cache), parts_(cache) {}

  bool find(const ShardView& shard, const TagKey& tag, PostingRange range, std::vector<Posting>& found);
  bool find_id(const ShardView& shard, const TagKey& tag, uint32_t id_hash, std::vector<Posting>& found);
  // These two never wait.
  bool glance(const ShardView& shard, const TagKey& tag, const PostingRange& range, Glance& glance) {
    const Number newest = recent_.newest(shard.space, tag);
    if (!recent_.glance(newest, range, glance)) return false;
    const bool full = range.backward && glance.count > 0 && glance.count == range.limit;
    return !locate_cold(shard, tag, newest, full ? glance.postings[glance.count - 1].seq - 1 : range.after);
  }
  bool lacks_id(const ShardView& shard, const TagKey& tag, uint32_t id_hash) {
    const Number newest = recent_.newest(shard.space, tag);
    bool found = false;
    recent_.chains().for_each_with_id(shard.space, tag, id_hash, [&](Number) { found = true; });
    return !found && !locate_cold_id(shard, tag, newest, id_hash);
  }
  void expect_key_order(bool is_expected) { in_key_order_ = is_expected; }
  bool expects_key_order() const { return in_key_order_; }

 private:
  struct Candidate {
    Part* part;
    const Summary* summary;
  };

  // Whether cold parts may have postings of the tag above `after`. If so, they are in `candidates_`.
  bool locate_cold(const ShardView& shard, const TagKey& tag, Number newest, SeqNum after) {
    return shard.cold_max_seq > after && recent_.chains().may_be_cold(shard.space, tag, newest) &&
           ask_filters(shard, tag, newest, after);
  }
  bool ask_filters(const ShardView& shard, const TagKey& tag, Number newest, SeqNum after);
  // The same for postings with this hash.
  bool locate_cold_id(const ShardView& shard, const TagKey& tag, Number newest, uint32_t id_hash) {
    return !shard.cold.empty() && recent_.chains().may_be_cold(shard.space, tag, newest) &&
           ask_id_filters(shard, tag, newest, id_hash);
  }
  bool ask_id_filters(const ShardView& shard, const TagKey& tag, Number newest, uint32_t id_hash);
  bool find_cold(const TagKey& tag, PostingRange& range, std::vector<Posting>& found);

  Recent& recent_;
  BlockCache& cache_;
  PartSearch parts_;
  bool in_key_order_ = false;
  std::vector<Candidate> candidates_;  // Newest first.
};

}  // namespace metalog::tag_index
