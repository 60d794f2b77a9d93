#include "server/storage/index/files/part_scanner.h"

namespace metalog::tag_index {

void PartScanner::begin_postings() {
  tag_ = group_.tag;
  kind_ = group_.kind;
  refill();
}

void PartScanner::begin_ids() {
  if (kind_ == GroupKind::kWhole) {
    sort_by_id(tag_, postings_);
    at_ = 0;
  } else {
    kind_ = GroupKind::kById;
    refill();
  }
}

void PartScanner::refill() {
  postings_.clear();
  at_ = 0;
  if (!more_ || group_.tag != tag_ || group_.kind != kind_) return;
  group_.decode(postings_);
  next_group();
}

void PartScanner::next_group() {
  do {
    more_ = reader_.next(group_);
  } while (!more_ && next_block());
}

bool PartScanner::next_block() {
  if (!*status_ || section_ == part_->sections.size()) return false;
  const Section& section = part_->sections[section_];
  if (block_ == 0) {
    Result<Summary> summary = part_->run->read_section(section, mirror_);
    if (!summary) {
      *status_ = summary.failure();
      return false;
    }
    signposts_ = std::move(summary->signposts);
  }
  reader_ = BlockReader(mirror_.at(section.block(signposts_, block_)));
  if (++block_ == signposts_.size()) {
    ++section_;
    block_ = 0;
  }
  return true;
}

}  // namespace metalog::tag_index
