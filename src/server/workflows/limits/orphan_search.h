// Finds the limited calls of a dispatcher that was lost, and so couldn't list them. Its last bids name their
// gates, and each call has left an open claim in the history of a workflow that seems to wait there, or has
// lately been active or left a limit. Whoever takes that workflow over lists the call, and revokes the places
// of any that has yet to make its claim. The gates stay shut until all dispatchers have searched. If such a
// history has lost its recent records, they stay shut until any call that those named has timed out.
#pragma once

#include "server/workflows/base/fan_out.h"
#include "server/workflows/limits/limited_calls.h"
#include "server/workflows/limits/limits.h"
#include "server/workflows/roster/beat.h"

namespace metalog::dispatcher {

class OrphanSearch {
 public:
  struct Hooks {
    std::function<Duration(Bytes id)> timeout_of;
    std::function<bool(uint64_t call)> is_own;
    std::function<bool()> knows_members;
    std::function<bool()> have_all_searched;
    std::function<bool()> may_have_lost_calls;
  };

  OrphanSearch(Context& context, const Partitions& partitions, Limits& limits, Hooks hooks)
      : context_(context), partitions_(partitions), limits_(limits), hooks_(std::move(hooks)) {}

  // Without the bids, it searches at every gate.
  void begin(const std::optional<Bids>& lost);
  // One that is under way must also cover the partitions that have come.
  void note_new_partitions() { begin(Bids()); }
  bool is_searching() const;

 private:
  enum class Stage { kAwaitingTables, kReading, kDone };

  struct Candidate {
    std::string id;
    bool is_at_gate = false;
    uint64_t departed_ms = UINT64_MAX;  // When it first left a limit or the table, of late.
  };

  struct Search {
    Time since;
    Time until;  // By then all those calls have timed out.
    Stage stage = Stage::kAwaitingTables;
    uint64_t blind_until_ms = 0;  // Until then, a call may be open whose claim is gone.
    TagHasher hasher;
    std::vector<Candidate> candidates;
    std::vector<Orphan> found;
    std::map<uint64_t, uint32_t> places;  // Of each gate.
    Lifetime lifetime;
  };

  void go_on();
  void read_histories();
  void add_candidates(const Partition& partition);
  void tell(const std::vector<Orphan>& found);
  void read_history(const Candidate& candidate, const FanOut::Finish& finish);
  void note_gaps(const Candidate& candidate, const LimitedCalls& calls);
  void list(const std::string& id, const LimitedCalls& calls);
  std::vector<Orphan> take_found();

  Context& context_;
  const Partitions& partitions_;
  Limits& limits_;
  const Hooks hooks_;
  std::optional<Search> search_;
};

}  // namespace metalog::dispatcher
