// What a replica knows of its tags: the index, the open links and the trims, seen as one.
#pragma once

#include "storage/replica/ledger.h"

namespace metalog::storage {

// How far the knowledge of one tag reaches.
struct Reach {
  SeqNum through;           // Every record up to this number is known.
  Offset clear;             // The entries below this give the tag no later record,
  bool open_links = false;  // unless this is set.
};

// A record at home here, found by its request ID.
struct Identified {
  Posting posting;
  Entry entry;  // Valid until the turn ends.
};

class TagHistory {
 public:
  TagHistory(Context& context, const Ledger& ledger) : context_(context), ledger_(ledger) {}

  Reach reach(const TagKey& tag) const;
  // Trimmed postings are not left out.
  Lookup find(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found);
  // The tag's newest trimmed record above `after`. Zero if there is none, or it is forgotten.
  Lookup marker(const TagKey& tag, SeqNum after, SeqNum& marker);
  // What a condition compares with: the tag's last record, trimmed or not.
  Lookup last(const TagKey& tag, SeqNum& last);
  // The tag's newest posting in [begin, end), even if it is trimmed or forgotten. Zero if there is none.
  Lookup newest_in(const TagKey& tag, SeqNum begin, SeqNum end, SeqNum& seq);
  Lookup read(Location location, Entry& entry);

  // The settled record, numbered `from` or higher, that has this ID hash and that `matches(Entry)`.
  template <class Matches>
  Lookup identify(const TagKey& tag, uint32_t id_hash, SeqNum from, Matches matches,
                  std::optional<Identified>& found) {
    found.reset();
    passed_over_ = {};
    if (const Lookup lookup = context_.index.find_id(ledger_.shard(), tag, id_hash, scratch_);
        lookup != Lookup::kReady) {
      return lookup;
    }
    for (const Posting& posting : scratch_) {
      if (posting.seq < from) {
        passed_over_ = posting.seq;
        continue;
      }
      Entry entry;
      if (const Lookup lookup = read(posting.location, entry); lookup != Lookup::kReady) return lookup;
      if (matches(entry)) found = {posting, entry};
    }
    return Lookup::kReady;
  }
  // The newest record with the hash that the last `identify` found below `from`, or zero.
  SeqNum newest_passed_over() const { return passed_over_; }

 private:
  // The first in the range, or zero.
  Lookup find_one(const TagKey& tag, const PostingRange& range, SeqNum& seq);

  Context& context_;
  const Ledger& ledger_;
  std::vector<Posting> scratch_;
  SeqNum passed_over_;
};

}  // namespace metalog::storage
