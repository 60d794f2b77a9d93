// A cache of tags' newest sequence numbers. A read of a trimmed tag, or a condition on an idle one, needs
// only that number. In the runs it lies among the window's postings, so a cached block would serve few tags.
#pragma once

#include "server/storage/index/files/filter.h"
#include "server/storage/index/memory/lazy_array.h"
#include "server/storage/index/order.h"

namespace metalog::tag_index {

class LastNumbers {
 public:
  // One shard's use of it. Each posting then costs a cache miss, so it lasts only while it pays.
  class Use {
   public:
    bool is_on() const { return key_ != 0; }

   private:
    friend class LastNumbers;

    uint64_t key_ = 0;   // A new one each time, since postings were missed in between.
    size_t credit_ = 0;  // For so many postings.
  };

  explicit LastNumbers(size_t memory_bytes)
      : size_(std::max<size_t>(memory_bytes / sizeof(Line), 1)), lines_(size_) {}

  // A number was asked for that only a run has, unless this cache does.
  void count_demand(Use& use) {
    use.credit_ = std::min(use.credit_ + kPostingsPerDemand, size_);
    if (!use.is_on() && use.credit_ >= size_ / 64) use.key_ = ++last_key_;
  }
  static void count_postings(Use& use, size_t count) {
    use.credit_ -= std::min(use.credit_, count);
    if (use.credit_ == 0) use.key_ = 0;
  }

  // The rest are for a use that is on.
  void prefetch(const Use& use, const TagKey& tag) const { prefetch_memory(&lines_[line_of(use, tag)]); }
  // Zero if it isn't known.
  SeqNum find(const Use& use, const TagKey& tag) {
    const Slot* slot = bring_to_front(use, tag);
    return slot != nullptr ? slot->seq : SeqNum();
  }
  // It must be told of every posting. `is_newest`: the tag surely has no higher number.
  void note(const Use& use, const TagKey& tag, SeqNum seq, bool is_newest) {
    if (Slot* slot = bring_to_front(use, tag)) {
      slot->seq = std::max(slot->seq, seq);
    } else if (is_newest) {
      Line& line = lines_[line_of(use, tag)];
      line[1] = std::exchange(line[0], {tag, seq, use.key_});
    }
  }

 private:
  // A lookup in a run costs as much as so many misses.
  static constexpr size_t kPostingsPerDemand = 32;

  struct Slot {
    TagKey tag;
    SeqNum seq;
    uint64_t key = 0;
  };
  using Line = std::array<Slot, 2>;  // The one that was used last comes first.

  size_t line_of(const Use& use, const TagKey& tag) const {
    return static_cast<size_t>((__uint128_t{mix(tag.high + use.key_, tag.low)} * size_) >> 64);
  }
  Slot* bring_to_front(const Use& use, const TagKey& tag) {
    Line& line = lines_[line_of(use, tag)];
    const auto matches = [&](const Slot& slot) { return slot.tag == tag && slot.key == use.key_; };
    if (matches(line[1])) std::swap(line[0], line[1]);
    return matches(line[0]) ? line.data() : nullptr;
  }

  const size_t size_;
  LazyArray<Line> lines_;
  uint64_t last_key_ = 0;
};

}  // namespace metalog::tag_index
