// Finds the limited calls of a dispatcher that was lost, and so couldn't list them. Its last bids name their
// gates, and each call has left an open claim in the history of a workflow that seems to wait there, or has
// lately been active or left a limit. Whoever takes that workflow over lists the call, and revokes the places
// of any that has yet to make its claim. The gates stay shut until all dispatchers have searched.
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
  };

  OrphanSearch(Context& context, const Partitions& partitions, Limits& limits, Hooks hooks)
      : context_(context), partitions_(partitions), limits_(limits), hooks_(std::move(hooks)) {}

  // Without the bids, it searches at every gate.
  void begin(const std::optional<Bids>& lost);
  // One that is under way must also cover the partitions that have come.
  void note_new_partitions() { begin(Bids()); }
  bool is_searching() const { return search_ && search_->stage != Stage::kDone; }

 private:
  enum class Stage { kAwaitingTables, kReading, kDone };

  struct Candidate {
    std::string id;
    bool is_at_gate = false;
  };

  struct Search {
    Time since;
    Time until;  // By then all those calls have timed out.
    Stage stage = Stage::kAwaitingTables;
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
  void list(const std::string& id, const LimitedCalls& calls);
  std::vector<Orphan> take_found();

  Context& context_;
  const Partitions& partitions_;
  Limits& limits_;
  const Hooks hooks_;
  std::optional<Search> search_;
};

}  // namespace metalog::dispatcher
