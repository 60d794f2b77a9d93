// Frees a shard's oldest files of pages. It walks the table for the pages that are still in them, which must
// be written again.
#pragma once

#include <boost/container/flat_set.hpp>

#include "server/storage/pages/page_types.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

class Cleaner {
 public:
  Cleaner(Context& context, ShardId shard) : context_(context), shard_(shard) {}

  // Adds the keys of a few such pages. Call it again only once they have been seen to.
  void poll(std::vector<uint64_t>& keys);
  // The chunks in files up to this one must be written again.
  uint32_t newest_lasting() const { return newest_lasting_; }

 private:
  void choose_files();
  void choose_files(PageStream stream, double allowed_bytes);
  bool is_going(const PageSlot& slot) const;

  Context& context_;
  const ShardId shard_;
  boost::container::flat_set<uint32_t> going_;
  uint32_t newest_lasting_ = 0;
  // The table doesn't say which stream a head is in, so each walk counts that for the next choice.
  boost::container::flat_set<uint32_t> lasting_;
  uint64_t walked_bytes_ = 0;
  uint64_t walked_lasting_bytes_ = 0;
  std::optional<uint64_t> cursor_;  // While it walks.
  Time choose_at_;
};

}  // namespace metalog::storage
