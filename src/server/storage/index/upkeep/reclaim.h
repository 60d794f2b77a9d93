// What trimming and forgetting let the index drop.
//
// Dropping a forgotten marker may uncover an older posting of its tag in another run. That is harmless:
// whatever forgets a marker forgets every lower one too, given the same first kept record.
#pragma once

#include "server/storage/index/files/checkpoint.h"

namespace metalog::tag_index {

// Nothing in it matters any more, whatever the other runs hold.
bool expired(const Part& part, const Checkpoint& checkpoint);
// A guess at how many postings a rewrite would drop. Right after one, it is zero.
uint64_t reclaimable_postings(const Run& run, const Checkpoint& checkpoint);
// Whether the part may hold a record that keeps a marker in another run from being forgotten.
bool may_keep_markers(const Part& part, const Trims& trims);

// Decides about one shard's markers for a merge, which sees only some of a tag's postings.
class MarkerJudge {
 public:
  MarkerJudge() = default;
  // `others` are all the shard's parts outside the merge that may keep markers. The ring doesn't matter: the
  // checkpoint that brought these trims wrote every posting up to `trims.at`.
  MarkerJudge(const Trims& trims, std::vector<Part*> others) : trims_(&trims), others_(std::move(others)) {}

  SeqNum before() const { return trims_->before; }
  // `next` is the tag's first kept posting in the merge, or SeqNum::max(). In doubt, the marker stays.
  bool may_drop(const TagKey& tag, SeqNum marker, SeqNum next) const;

 private:
  const Trims* trims_ = nullptr;
  std::vector<Part*> others_;
};

}  // namespace metalog::tag_index
