// Gives pages what they lack. It only asks the general path, so that path's rules need no second form.
#pragma once

#include "server/storage/pages/shelf.h"
#include "server/storage/reads/answerer.h"

namespace metalog::storage {

class Filler {
 public:
  Filler(Context& context, const ReplicaLog& replica_log, Shelf& shelf)
      : context_(context), replica_log_(replica_log), history_(context, replica_log), shelf_(shelf) {}

  // Whether the index has exactly the tag's records up to the replica's `through`, and the holds that the
  // trims depend on. The rest may be called only then.
  bool knows_all_of(const TagKey& tag) const;
  // The same for every tag without an open link.
  bool knows_all() const;

  // Brings a page that is behind up to date, unless it lacks over `most` records. One that lacks very
  // many gets a gap. If it can never be filled, it is dropped, and `cached` becomes null.
  Lookup fill(CachedPage*& cached, size_t most, Loads loads, Answerer& answerer);
  // Whether the last fill or birth waits for more records than it was allowed to load.
  bool lacks_records() const { return lacks_records_; }
  // Fetches from the page's gap at `index` what `wanted` asks for, and gives that to the page. Nothing if
  // only the general path can answer.
  std::optional<Lookup> mend(CachedPage& cached, size_t index, const wire::Fetch& wanted, Loads loads,
                             Answerer& answerer);
  // Gives the page a gap for all that it lacks.
  void skip(CachedPage& cached) {
    shelf_.skip_to(cached, std::max(replica_log_.through(), cached.page.facts.cut));
  }
  // Afterwards the page says whether its tag is held.
  Lookup find_hold(CachedPage& cached);
  // Begins a held tag's page, unless its records have left memory.
  Lookup begin_held(const TagKey& tag, Answerer& answerer);
  // As Pages::adopt.
  void adopt(const wire::Fetch& fetch, const wire::FetchReply& reply);

 private:
  // The tag's records past `after`. The reply says `more` if there are over `most`.
  Lookup fetch_all(const TagKey& tag, SeqNum after, uint32_t most, Loads loads, Answerer& answerer,
                   wire::FetchReply& reply);
  void note_marker(CachedPage& cached, const wire::Fetch& fetch, const wire::FetchReply& reply);
  void note_hold(CachedPage& cached, const Hold& hold);

  Context& context_;
  const ReplicaLog& replica_log_;
  TagHistory history_;
  Shelf& shelf_;
  std::vector<Posting> postings_;
  bool lacks_records_ = false;
};

}  // namespace metalog::storage
