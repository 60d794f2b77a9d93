// Lists a shard's tags in key order, a page at a time. The ring isn't in that order, so it goes by the runs,
// also those that aren't cold.
#pragma once

#include "server/storage/index/lookup/search.h"

namespace metalog::tag_index {

class Scan {
 public:
  // The tags with a posting in [from, before).
  struct Goal {
    SeqNum from;
    SeqNum before;
    bool with_postings = false;
  };

  Scan(Recent& recent, BlockCache& cache, Search& search) : recent_(recent), parts_(cache), search_(search) {}

  // As Index::scan, but returns false to wait.
  bool next_page(const ShardView& shard, const Goal& goal, std::optional<TagKey>& cursor, TagPage& page);

 private:
  // Some of a tag's postings: a group, or past the last of those one of `unwritten_`.
  struct Source {
    TagKey key;
    size_t index;
  };

  bool add_lone_tag(const ShardView& shard, const Goal& goal, const TagKey& tag, TagPage& page);
  void find_unwritten(Space space, const Goal& goal, const TagKey& from, std::optional<TagKey>& end);
  void sort_sources();
  void add_tag(const Goal& goal, std::span<const Source> sources, TagPage& page) const;
  void drop_outdated_postings(Space space, TagPage& page);

  Recent& recent_;
  PartSearch parts_;
  Search& search_;
  std::vector<Group> groups_;
  size_t early_groups_ = 0;  // Only so many of them may have postings below the goal's `before`.
  std::vector<Marker> unwritten_;
  std::vector<Source> unsorted_;
  std::vector<Source> sources_;
};

}  // namespace metalog::tag_index
