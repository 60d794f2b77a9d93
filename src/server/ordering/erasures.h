// The erasures that the metalog has ordered, numbered from 1. See docs/protocol/erasing.md.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "common/base/types.h"
#include "common/wire/tag.h"

namespace metalog {

// It covers the records that had this home tag when the tail was `upto`. Its entry ends the home shard's
// epoch, so those are just the tag's records and attempts of the epochs below `epoch`.
struct Erasure {
  TagKey tag;
  SeqNum upto;
  Epoch epoch;
};

class Erasures {
 public:
  // For a snapshot.
  struct Image {
    uint64_t compacted = 0;
    SeqNum compacted_upto;
    std::vector<Erasure> listed;
  };

  Erasures() = default;
  explicit Erasures(const Image& image);
  Image image() const { return {compacted_, compacted_upto_, {listed_.begin(), listed_.end()}}; }

  uint64_t count() const { return count_; }
  // So many of the oldest are no longer listed. Every storage loop had purged them.
  uint64_t compacted() const { return compacted_; }
  SeqNum compacted_upto() const { return compacted_upto_; }
  // No erasure covers a later record.
  SeqNum upto() const { return upto_; }

  // The number of the tag's newest listed erasure, or zero.
  uint64_t newest_of(const TagKey& tag) const;
  const Erasure& at(uint64_t number) const { return listed_.at(number - compacted_ - 1); }
  // Whether a listed one covers the record with this home tag and number, or of this epoch of its home shard.
  bool covers(const TagKey& tag, SeqNum seq) const;
  bool covers(const TagKey& tag, Epoch epoch) const;

  void add(const Erasure& erasure);
  void compact(uint64_t count);

 private:
  uint64_t count_ = 0;
  uint64_t compacted_ = 0;
  SeqNum compacted_upto_;
  SeqNum upto_;
  std::deque<Erasure> listed_;
  std::map<TagKey, uint64_t> newest_;
};

}  // namespace metalog
