// A primary's part in erasing: it completes an erasure with the records that lie before its boundary and must
// stay. That changes nothing, so it does no harm however late it happens. See docs/protocol/erasing.md.
#pragma once

#include <map>

#include "server/storage/erase/erased_tags_copy.h"
#include "server/storage/erase/narrow_boundary.h"
#include "server/storage/erase/spared.h"
#include "server/storage/replica/key_owners.h"

namespace metalog::storage {

class Boundaries {
 public:
  Boundaries(Context& context, const ReplicaLog& replica_log, KeyOwners& owners,
             const ErasedTagsCopy& erased_tags)
      : context_(context),
        replica_log_(replica_log),
        history_(context, replica_log),
        owners_(owners),
        erased_tags_(erased_tags) {}

  // False for a repeat, or if too many are waiting. No attempt of the tag before the boundary may go on.
  bool add(Address asker, const wire::AskBoundary& ask, const Boundary& boundary);
  void poll();
  bool is_idle() const { return searches_.empty(); }

 private:
  enum class Progress { kWaiting, kDone, kErased, kTooOld, kForeign };

  // It may take longer than a call waits, so repeats join it.
  struct Search {
    std::string tag;
    Erasure erasure;
    SeqNum searched;             // It has looked at the tag's records up to here,
    std::optional<SeqNum> last;  // and needs them up to here. Empty while some have no number yet.
    std::optional<NarrowBoundary> narrowing;  // While there is one, the records go to it, and none is spared.
    bool is_narrowed = false;
    std::deque<std::pair<wire::Commander, Address>> askers;  // The leader, or a relay.
    bool may_be_repeat = false;  // The erased tags were still being copied when it looked at them.
    std::vector<SparedRecord> spared;
    bool spares_copies = false;
  };

  bool may_give_details() const { return context_.state().version() >= kThirdClusterVersion; }
  Progress advance(Search& search);
  void tell(Search& search, Progress progress);
  // The next ones, into `postings_`.
  Progress find_postings(Search& search);
  // Whether the tag may have had a record from `first` on that can't be read any more.
  Lookup find_loss(const TagKey& tag, const Hold& hold, SeqNum first, bool& lost);
  // Done unless the list would have to be plain, and a copy may have a twin.
  Progress admit_copies(Search& search);
  Lookup look_at(Search& search, const Posting& posting);
  // Goes on from the end of the records, or from too many of them.
  Progress turn_round(Search& search) const;

  Context& context_;
  const ReplicaLog& replica_log_;
  TagHistory history_;
  KeyOwners& owners_;
  const ErasedTagsCopy& erased_tags_;
  std::map<std::pair<std::string, SeqNum>, Search> searches_;
  std::vector<Posting> postings_;
};

}  // namespace metalog::storage
