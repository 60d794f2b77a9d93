#include "server/storage/index/flush.h"

#include "server/storage/index/sorted_slice.h"

namespace metalog::tag_index {
namespace {

void write_tag(RunWriter& writer, const TagKey& tag, std::vector<Posting>& postings) {
  writer.begin_tag(tag);
  for (const Posting& posting : postings) writer.add(posting);
  if (!writer.end_postings()) return;
  sort_by_id(tag, postings);
  for (const Posting& posting : postings) writer.add_id(posting);
  writer.end_ids();
}

}  // namespace

Result<std::shared_ptr<Run>> flush(const Slice& slice, const Checkpoint& checkpoint,
                                   const RunTarget& target) {
  SortedSlice sorted(slice);
  RunWriter writer(target);
  std::vector<Posting> postings;
  for (const SortedSlice::Tag* tag = sorted.next(postings); tag != nullptr;) {
    const Space space = tag->space;
    const bool live = checkpoint.trims_of(space) != nullptr;
    writer.begin_part(space, {});
    for (; tag != nullptr && tag->space == space; tag = sorted.next(postings)) {
      if (live) write_tag(writer, tag->key, postings);
    }
    writer.end_part();
  }
  return writer.finish();
}

}  // namespace metalog::tag_index
