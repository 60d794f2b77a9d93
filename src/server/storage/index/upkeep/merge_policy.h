// Which runs to merge next. Runs of about one size merge when there are enough of them, so both their
// number and how often a posting is rewritten grow with the logarithm of the index's size.
#pragma once

#include "server/storage/index/files/checkpoint.h"

namespace metalog::tag_index {

struct MergePlan {
  Runs inputs;  // Empty if there is nothing to do.
  uint64_t postings = 0;
  uint64_t size_bytes = 0;     // About that of its run.
  uint64_t reserve_bytes = 0;  // So much more of the disk must be free.
};

// Of `idle`, the smallest merge that is due. A run whose generation is still in memory merges only with that
// generation's runs, so that lookups can pass over it altogether.
MergePlan plan_merge(const Runs& idle, const Checkpoint& checkpoint, uint64_t oldest_generation,
                     size_t table_postings);

}  // namespace metalog::tag_index
