#include "server/storage/log/catalog.h"

#include <algorithm>

#include "common/base/check.h"

namespace metalog::wal {

const Segment* Catalog::at_or_after(uint64_t block) const {
  const auto found = std::ranges::upper_bound(segments_, block, {}, &Segment::end_block);
  return found == segments_.end() ? nullptr : &*found;
}

const Segment* Catalog::find(uint64_t block) const {
  const Segment* segment = at_or_after(block);
  return segment != nullptr && segment->id <= block ? segment : nullptr;
}

const Segment& Catalog::at(uint64_t block) const {
  const Segment* segment = find(block);
  CHECK(segment != nullptr);
  return *segment;
}

void Catalog::put(const Segment& segment) {
  size_bytes_ += segment.stored_bytes();
  const auto found = std::ranges::lower_bound(segments_, segment.id, {}, &Segment::id);
  if (found == segments_.end() || found->id != segment.id) {
    segments_.insert(found, segment);
    return;
  }
  size_bytes_ -= found->stored_bytes();
  *found = segment;
}

void Catalog::remove(const std::vector<Segment>& gone) {
  if (gone.empty()) return;
  for (const Segment& segment : gone) size_bytes_ -= segment.stored_bytes();
  const size_t removed = std::erase_if(segments_, [&](const Segment& segment) {
    return std::ranges::binary_search(gone, segment.id, {}, &Segment::id);
  });
  CHECK(removed == gone.size() && (size_bytes_ == 0) == segments_.empty());
}

}  // namespace metalog::wal
