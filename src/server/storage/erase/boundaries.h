// A primary's part in erasing: it completes an erasure with the records that lie before its boundary and must
// stay. That changes nothing, so it does no harm however late it happens. See docs/protocol/erasing.md.
#pragma once

#include <map>

#include "common/wire/erasure.h"
#include "server/storage/replica/key_owners.h"

namespace metalog::storage {

class Boundaries {
 public:
  Boundaries(Context& context, const ReplicaLog& replica_log, KeyOwners& owners)
      : context_(context), replica_log_(replica_log), history_(context, replica_log), owners_(owners) {}

  // False for a repeat, or if too many are waiting. No attempt of the tag before the boundary may go on.
  bool add(Address asker, const wire::AskBoundary& ask, const Boundary& boundary);
  void poll();
  bool is_idle() const { return searches_.empty(); }

 private:
  enum class Progress { kWaiting, kDone, kErased, kTooOld, kForeign };

  struct Search {
    Address asker{};  // The leader, or a relay.
    std::string tag;
    Erasure erasure;
    SeqNum searched;             // `spared` has the tag's records up to here,
    std::optional<SeqNum> last;  // and needs them up to here. Empty while some have no number yet.
  };

  Progress advance(Search& search);
  Progress look_for_trimmed(const Search& search);

  Context& context_;
  const ReplicaLog& replica_log_;
  TagHistory history_;
  KeyOwners& owners_;
  std::map<wire::Commander, Search> searches_;
  std::vector<Posting> postings_;
};

}  // namespace metalog::storage
