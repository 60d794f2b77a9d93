// Reads one part of a run from start to end, a section at a time. It blocks, so it is for jobs.
#pragma once

#include "server/storage/index/files/block.h"
#include "server/storage/index/files/run.h"

namespace metalog::tag_index {

class PartScanner {
 public:
  // A failure goes to `status`, and looks like the end.
  PartScanner(const Part& part, Status& status) : part_(&part), status_(&status) { next_group(); }

  // Between tags: the next one, or null at the end.
  const TagKey* next_tag() const { return more_ ? &group_.tag : nullptr; }
  // Goes to the first posting of that tag.
  void begin_postings();
  // After the tag's last posting, goes to its first in the order ById.
  void begin_ids();
  // Whether `begin_ids` is needed to get to the next tag.
  bool ids_follow() const { return more_ && group_.tag == tag_; }

  // Null after the last.
  const Posting* head() const { return at_ < postings_.size() ? &postings_[at_] : nullptr; }
  void pop() {
    if (++at_ == postings_.size() && kind_ != GroupKind::kWhole) refill();
  }

 private:
  void refill();
  void next_group();
  bool next_block();

  const Part* part_;
  Status* status_;
  Mirror mirror_;
  std::vector<Signpost> signposts_;
  size_t section_ = 0;
  size_t block_ = 0;
  BlockReader reader_;
  Group group_;        // The first that is not decoded yet,
  bool more_ = false;  // if there is one.

  TagKey tag_;
  GroupKind kind_ = GroupKind::kWhole;
  std::vector<Posting> postings_;
  size_t at_ = 0;
};

}  // namespace metalog::tag_index
