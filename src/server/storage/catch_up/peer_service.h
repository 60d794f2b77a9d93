// Answers what other storage loops ask of a replica: batches, markers, held records, and the outcome of an
// older version's link.
#pragma once

#include <variant>

#include "server/storage/erase/erased_tags_copy.h"
#include "server/storage/reads/tag_history.h"
#include "server/storage/trim/reclaimer.h"

namespace metalog::storage {

class PeerService {
 public:
  using Request = std::variant<Pull, PullMarkers, PullHeld, PullCopy, PullErased, AskOutcome>;

  PeerService(Context& context, const ReplicaLog& replica_log, Reclaimer& reclaimer,
              const ErasedTagsCopy& erased_tags)
      : context_(context),
        replica_log_(replica_log),
        reclaimer_(reclaimer),
        erased_tags_(erased_tags),
        history_(context, replica_log) {}

  void add(Address from, const Request& request);
  // Call it when the primary, if this replica is one, has no staged entries.
  void poll();
  bool is_idle() const { return waiting_.empty(); }

 private:
  struct Waiting {
    Address from{};
    Request request;
    Time expires;
  };

  // A peer that has copied the markers and the held file, and still lacks the log that goes with them.
  struct Rebuild {
    Offset pulled_from;
    std::optional<uint64_t> first_lag;
  };

  // These return false if they wait for the disk.
  bool serve(Address from, const Pull& pull);
  bool serve(Address from, const PullMarkers& pull);
  bool serve(Address from, const PullHeld& pull);
  bool serve(Address from, const PullCopy& pull);
  bool serve(Address from, const PullErased& pull);
  bool serve(Address from, const AskOutcome& ask);
  Lookup find_markers(PulledMarkers& page);
  Lookup add_trimmed_ids(PulledMarkers& page, SeqNum upto);
  Lookup find_in_log(const AskOutcome& ask, std::optional<Outcome>& outcome);
  // Whether this replica can serve a copy that begins at `base`. If so, it stays able to for a while.
  bool keep_base(Address asker, Offset base);
  void keep_log_for_rebuild(Address asker, Offset from);

  Context& context_;
  const ReplicaLog& replica_log_;
  Reclaimer& reclaimer_;
  const ErasedTagsCopy& erased_tags_;
  TagHistory history_;
  std::vector<Waiting> waiting_;
  std::map<Address, Rebuild> rebuilds_;
};

}  // namespace metalog::storage
