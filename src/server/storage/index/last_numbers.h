// A cache of tags' newest sequence numbers. A read of a trimmed tag, or a condition on an idle one, needs
// only that number. In the runs it lies among the window's postings, so a cached block would serve few tags.
#pragma once

#include "server/storage/index/filter.h"
#include "server/storage/index/lazy_array.h"
#include "server/storage/index/order.h"

namespace metalog::tag_index {

class LastNumbers {
 public:
  explicit LastNumbers(size_t memory_bytes)
      : size_(std::max<size_t>(memory_bytes / sizeof(Line), 1)), lines_(size_) {}

  void prefetch(Space space, const TagKey& tag) const { prefetch_memory(&lines_[line_of(space, tag)]); }
  // Zero if it isn't known.
  SeqNum find(Space space, const TagKey& tag) {
    const Slot* slot = bring_to_front(space, tag);
    return slot != nullptr ? slot->seq : SeqNum();
  }
  // Once it has been told of a space's posting, it must be told of all later ones. `is_newest`: the tag
  // surely has no higher number.
  void note(Space space, const TagKey& tag, SeqNum seq, bool is_newest) {
    if (Slot* slot = bring_to_front(space, tag)) {
      slot->seq = std::max(slot->seq, seq);
    } else if (is_newest) {
      Line& line = lines_[line_of(space, tag)];
      line[1] = std::exchange(line[0], {tag, seq, space});
    }
  }

 private:
  struct Slot {
    TagKey tag;
    SeqNum seq;
    Space space = 0;
  };
  using Line = std::array<Slot, 2>;  // The one that was used last comes first.

  size_t line_of(Space space, const TagKey& tag) const {
    return static_cast<size_t>((__uint128_t{mix(tag.high + space, tag.low)} * size_) >> 64);
  }
  Slot* bring_to_front(Space space, const TagKey& tag) {
    Line& line = lines_[line_of(space, tag)];
    const auto matches = [&](const Slot& slot) { return slot.tag == tag && slot.space == space; };
    if (matches(line[1])) std::swap(line[0], line[1]);
    return matches(line[0]) ? line.data() : nullptr;
  }

  const size_t size_;
  LazyArray<Line> lines_;
};

}  // namespace metalog::tag_index
