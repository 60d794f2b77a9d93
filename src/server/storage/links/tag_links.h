// What all the open links of one tag say together. A busy tag has hundreds, so nothing here walks them.
#pragma once

#include <set>

#include "server/storage/index/index.h"
#include "server/storage/links/sliding_vector.h"
#include "server/storage/replica/entry.h"

namespace metalog::storage {

// What the log says of a link. A checkpoint keeps this much.
struct StoredLink {
  Offset offset;
  Extent batch_start;
  Location location;
  LinkHeader header;
  TagKey home_tag;
  uint32_t id_hash = 0;
  std::vector<TagKey> tags;  // Those of this shard.
};

struct OpenLink : StoredLink {
  Posting posting() const { return {outcome->seq, outcome->time_ms, location}; }
  bool has_number() const { return outcome && !outcome->given_up(); }

  std::optional<Outcome> outcome;
  Offset outcome_at = Offset::max();  // Where the log has its outcome.
  bool maybe_unlisted = false;        // Its record may have been ordered without a completion.
  SeqNum latest = SeqNum::max();      // Its attempt has ended, so its record has no number past this.
  Time ask_at;
};

class TagLinks {
 public:
  // A link must be removed as it was added.
  void add(const OpenLink& link);
  void remove(const OpenLink& link);
  bool empty() const { return postings().empty() && !has_undecided(); }

  // Of the records that have a number, rising.
  std::span<const Posting> postings() const { return postings_.items(); }
  // These go by the links without an outcome.
  bool has_undecided() const { return undecided_.size() > 0; }
  // The first from this offset on, or Offset::max().
  Offset first_undecided(Offset from = {}) const;
  bool maybe_unlisted() const { return maybe_unlisted_ > 0; }
  std::optional<Age> oldest_condition() const;

 private:
  size_t undecided_below(Offset end) const;

  SlidingVector<Posting> postings_;
  SlidingVector<Offset> undecided_;  // Rising.
  std::multiset<Age> conditions_;
  size_t maybe_unlisted_ = 0;
};

}  // namespace metalog::storage
