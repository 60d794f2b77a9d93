// What a replica knows of its tags: the index, the open links and the trims, seen as one.
#pragma once

#include "server/storage/replica/replica_log.h"

namespace metalog::storage {

// How far the knowledge of one tag reaches.
struct Coverage {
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
  TagHistory(Context& context, const ReplicaLog& replica_log)
      : context_(context), replica_log_(replica_log) {}

  Coverage coverage(const TagKey& tag) const;
  // The same, for a tag that has no open link.
  Coverage unlinked_coverage(const TagKey& tag, Offset first_pending) const {
    const Offset clear = std::min(replica_log_.end().length, first_pending);
    return {replica_log_.through(), replica_log_.hold_changes().first_command(tag, clear),
            replica_log_.max_seq() > replica_log_.through()};
  }
  // Trimmed postings are not left out.
  Lookup find(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found);
  // The same with the held copies, for a range that the tag's hold keeps.
  Lookup find_held(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found);

  const Holds& holds() const { return replica_log_.holds(); }
  Pages& pages() const { return replica_log_.pages(); }
  Lookup hold(const TagKey& tag, Hold& hold);
  // The same, but cheaper: it gives no hold for a tag that no trim has reached.
  Lookup hold_at_trim(const TagKey& tag, Hold& hold) {
    if (holds().any()) return find_hold(tag, false, hold);
    hold = {};
    return Lookup::kReady;
  }
  // Brings `hold`, which is what the held file has, up to date.
  Lookup add_events(const ListedTag& listed, SeqNum trimmed_before, Hold& hold);
  // For a hold whose tag lacks its record. Returns kDamaged.
  Lookup halt_for_bare_hold();
  // The name of a tag that has a hold. It may be empty once that has ended.
  Lookup name_of(const TagKey& tag, SeqNum newest_hold, Bytes& name);
  // What that reads: a record, or with a number of zero the tag's stored hold.
  Lookup find_name(const TagKey& tag, SeqNum newest_hold, Posting& place);
  // Its newest record below `end`. Zero if there is none, or it was forgotten when the hold began.
  Lookup newest_below(const TagKey& tag, const Hold& hold, SeqNum end, SeqNum& seq);

  // The tag's newest trimmed record above `after`. Zero if there is none, or it is forgotten.
  Lookup marker(const TagKey& tag, const Hold& hold, SeqNum after, SeqNum& marker);
  // For a tag with no marker past `position`: the newest number there that a forgetting may have taken from
  // it, or zero.
  Lookup forgotten(const TagKey& tag, const Hold& hold, SeqNum position, SeqNum& seq);
  // What a condition compares with: the tag's last record, trimmed or not.
  Lookup last(const TagKey& tag, const Hold& hold, SeqNum& last);
  // The tag's newest posting in [begin, end), even if it is trimmed or forgotten. Zero if there is none.
  Lookup newest_in(const TagKey& tag, SeqNum begin, SeqNum end, SeqNum& seq);
  // The tag's oldest record from `from` on, if that is its own and erased. Otherwise zero.
  Lookup erased_beginning(const TagKey& tag, SeqNum from, SeqNum& seq);
  // One of the tag's records, from the log or from the held file.
  Lookup read(const TagKey& tag, const Posting& posting, Bytes& entry);
  Lookup read(const TagKey& tag, const Posting& posting, Entry& entry);

  // The settled record, numbered `from` or higher, that has this ID hash and that `matches(Entry)`.
  template <class Matches>
  Lookup identify(const TagKey& tag, uint32_t id_hash, SeqNum from, Matches matches,
                  std::optional<Identified>& found) {
    found.reset();
    passed_over_.clear();
    if (const Lookup lookup = find_id(tag, id_hash, from); lookup != Lookup::kReady) return lookup;
    for (const Posting& posting : scratch_) {
      if (posting.seq < from) {
        passed_over_.push_back(posting);
        continue;
      }
      Entry entry;
      if (const Lookup lookup = read(tag, posting, entry); lookup != Lookup::kReady) return lookup;
      if (matches(entry)) found = {posting, entry};
    }
    return Lookup::kReady;
  }
  // The newest record that the last `identify` found below `from`, and that may have had this ID. Zero if
  // there is none.
  Lookup newest_passed_over(const TagKey& tag, Bytes id, SeqNum& seq);
  bool passed_over_any() const { return !passed_over_.empty(); }

 private:
  // Unless `always`, only for a tag that a trim has reached.
  Lookup find_hold(const TagKey& tag, bool always, Hold& hold);
  // As `last`, without pages.
  Lookup find_last(const TagKey& tag, const Hold& hold, SeqNum& last);
  // Fills `scratch_`. The postings from `from` on can be read.
  Lookup find_id(const TagKey& tag, uint32_t id_hash, SeqNum from);
  // For a trimmed posting. `differs` stays false if no more is known than its `id_hash`.
  Lookup compare_id(const TagKey& tag, const Posting& posting, Bytes id, bool& differs);
  // These two are for a tag whose hold keeps no records. The second is as Trims::forgotten.
  Lookup newest_unheld(const TagKey& tag, const Hold& hold, const PostingRange& range, SeqNum& seq);
  bool is_forgotten(const Hold& hold, SeqNum marker, SeqNum next) const;
  // The first in the range, or zero.
  Lookup find_one(const TagKey& tag, const PostingRange& range, SeqNum& seq);

  Context& context_;
  const ReplicaLog& replica_log_;
  std::vector<Posting> scratch_;
  std::vector<Posting> copies_;
  std::vector<Posting> passed_over_;
};

}  // namespace metalog::storage
