#include "server/storage/index/upkeep/flush.h"

namespace metalog::tag_index {

void Flush::step(size_t postings) {
  if (!sorted_) sorted_.emplace(slice_);
  std::span<Posting> of_tag;
  for (size_t done = 0; done < postings || !writer_.status(); done += of_tag.size()) {
    const SortedSlice::Tag* tag = sorted_->next(of_tag);
    if (tag == nullptr) {
      writer_.end_part();
      sorted_.reset();
      result_.emplace(writer_.finish());
      return;
    }
    if (tag->space != space_) {
      writer_.end_part();
      space_ = tag->space;
      is_live_ = checkpoint_.trims_of(space_) != nullptr;
      writer_.begin_part(space_, {});
    }
    if (is_live_) writer_.add_tag(tag->key, of_tag);
  }
}

}  // namespace metalog::tag_index
