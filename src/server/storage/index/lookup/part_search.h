// Lookups in one part of one run. Each appends to `found`, or returns false if it has to wait for the
// disk, and then what it appended means nothing.
#pragma once

#include <optional>

#include "server/storage/index/files/block.h"
#include "server/storage/index/lookup/block_cache.h"

namespace metalog::tag_index {

class PartSearch {
 public:
  explicit PartSearch(BlockCache& cache) : cache_(cache) {}

  // In the range's order.
  bool find(Part& part, const TagKey& tag, const PostingRange& range, std::vector<Posting>& found);
  bool find_id(Part& part, const TagKey& tag, uint32_t id_hash, std::vector<Posting>& found);
  // Loads some blocks behind the tag's, if the one before it was wanted too.
  void read_ahead(Part& part, const TagKey& tag);

  // Lowers `end` to the first tag that so many blocks from `from` on don't hold in full. No `end` means past
  // the last tag.
  bool limit_page(Part& part, const TagKey& from, size_t blocks, std::optional<TagKey>& end);
  // Those with the postings of the tags in [from, end). They stay until the cache is polled.
  bool groups(Part& part, const TagKey& from, const std::optional<TagKey>& end, std::vector<Group>& found);

 private:
  template <class Visit>
  bool for_blocks(Part& part, const Place& low, const Place& high, bool backward, Visit visit);
  void take_range(Bytes block, const TagKey& tag, const PostingRange& range, std::vector<Posting>& found);

  BlockCache& cache_;
  std::vector<Posting> scratch_;
};

}  // namespace metalog::tag_index
