#include "server/storage/index/upkeep/flush.h"

#include "server/storage/index/memory/sorted_slice.h"

namespace metalog::tag_index {

Result<std::shared_ptr<Run>> flush(const Slice& slice, const Checkpoint& checkpoint,
                                   const RunTarget& target) {
  SortedSlice sorted(slice);
  RunWriter writer(target);
  std::span<Posting> postings;
  for (const SortedSlice::Tag* tag = sorted.next(postings); tag != nullptr;) {
    const Space space = tag->space;
    const bool live = checkpoint.trims_of(space) != nullptr;
    writer.begin_part(space, {});
    for (; tag != nullptr && tag->space == space; tag = sorted.next(postings)) {
      if (live) writer.add_tag(tag->key, postings);
    }
    writer.end_part();
  }
  return writer.finish();
}

}  // namespace metalog::tag_index
