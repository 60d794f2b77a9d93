// Lookups over all that holds a shard's postings: the tables, and the runs that the tables don't repeat.
#pragma once

#include "server/storage/index/part_search.h"
#include "server/storage/index/recent.h"

namespace metalog::tag_index {

struct ShardView {
  Space space = 0;
  std::vector<Part*> parts;              // In every run.
  std::vector<Part*> cold;               // Those whose table has left memory, newest first.
  SeqNum cold_max_seq;                   // Of those.
  SeqNum min_unfrozen = SeqNum::max();   // Of the postings in no checkpoint yet,
  SeqNum min_unwritten = SeqNum::max();  // and of those in one that `parts` lacks.
};

// The calls are as in Index, but return false to wait.
class Search {
 public:
  Search(const Recent& recent, BlockCache& cache) : recent_(recent), parts_(cache) {}

  bool find(const ShardView& shard, const TagKey& tag, PostingRange range, std::vector<Posting>& found);
  bool find_id(const ShardView& shard, const TagKey& tag, uint32_t id_hash, std::vector<Posting>& found);
  bool markers(const ShardView& shard, SeqNum before, std::optional<TagKey>& cursor,
               std::vector<Marker>& found);

 private:
  // Somewhere that has the tag (a table), or may have it (a part).
  struct Source {
    const Table* table = nullptr;
    const Table::Entry* entry = nullptr;
    Part* part = nullptr;
    const Filter* filter = nullptr;
  };

  bool find_latest(const ShardView& shard, const TagKey& tag, const PostingRange& range,
                   std::vector<Posting>& found) const;
  void locate(const ShardView& shard, const TagKey& tag, SeqNum after);
  void locate_cold(const ShardView& shard, const TagKey& tag, SeqNum after);
  bool lone_marker(const ShardView& shard, SeqNum before, std::optional<TagKey>& cursor,
                   std::vector<Marker>& found);
  void unwritten_markers(Space space, const TagKey& from, const std::optional<TagKey>& end, SeqNum before,
                         std::vector<Marker>& found) const;

  const Recent& recent_;
  PartSearch parts_;
  std::vector<Source> sources_;  // Newest first.
};

}  // namespace metalog::tag_index
