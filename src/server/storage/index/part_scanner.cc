#include "server/storage/index/part_scanner.h"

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
  const Run& run = *part_->run;
  const Section& section = part_->sections[section_];
  if (block_ == 0) *status_ = mirror_.read(*run.file, section.info.blocks);
  if (!*status_) return false;
  const Region region = section.block(block_);
  *status_ = run.check(region, mirror_);
  if (!*status_) return false;
  reader_ = BlockReader(mirror_.at(region));
  if (++block_ == section.summary.signposts.size()) {
    ++section_;
    block_ = 0;
  }
  return true;
}

}  // namespace metalog::tag_index
