// The erasures that the metalog has ordered, numbered from 1. See docs/protocol/erasing.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "common/wire/erasure.h"

namespace metalog {

// An entry of the metalog takes no further erasure once it has this weight.
inline constexpr uint64_t kMaxEraseWeight = 1024;

class Erasures {
 public:
  // In version 3 of the metalog every erasure began an epoch, which was its boundary.
  struct OldErasure {
    TagKey tag;
    SeqNum upto;
    Epoch epoch;
  };
  // A snapshot has this, and from version 4 on the `packed` list after it.
  struct Image {
    uint64_t compacted = 0;
    SeqNum compacted_upto;
    std::vector<OldErasure> listed;
  };
  using HomeOf = std::function<ShardId(const TagKey&)>;

  Image image() const { return {compacted_, compacted_upto_}; }
  std::string packed() const;
  static std::optional<Erasures> from(const Image& image, Bytes packed, const HomeOf& home_of);

  uint64_t count() const { return count_; }
  // So many of the oldest are no longer listed. Every storage loop had purged them.
  uint64_t compacted() const { return compacted_; }
  // Whether a message from one who knew of so many may have data that the list can no longer redact.
  bool outdates(uint64_t known) const { return known < compacted_; }
  // No compacted erasure covers a later record.
  SeqNum compacted_upto() const { return compacted_upto_; }
  // Of the listed ones.
  uint64_t weight() const { return weight_; }
  // The tail when the newest was ordered. No erasure covers a later record.
  SeqNum upto() const { return upto_; }
  // No listed erasure covers an entry or an attempt of this home shard from here on.
  Boundary boundary_of(ShardId home) const {
    return home < boundaries_.size() ? boundaries_[home] : Boundary();
  }

  // The number of the tag's newest listed erasure, or zero. It covers all the records that older ones do.
  uint64_t newest_of(const TagKey& tag) const;
  const Erasure& at(uint64_t number) const { return listed_.at(number - compacted_ - 1); }
  // That erasure, or null.
  const Erasure* find(const TagKey& tag) const;
  // Whether a listed one covers the record with this home tag and number.
  bool covers(const TagKey& tag, SeqNum seq) const;

  void add(Erasure erasure, ShardId home, SeqNum tail);
  void compact(uint64_t count);

 private:
  uint64_t count_ = 0;
  uint64_t compacted_ = 0;
  SeqNum compacted_upto_;
  uint64_t weight_ = 0;
  SeqNum upto_;
  std::deque<Erasure> listed_;
  boost::unordered_flat_map<TagKey, uint64_t> newest_;
  std::vector<Boundary> boundaries_;  // By shard.
};

}  // namespace metalog
