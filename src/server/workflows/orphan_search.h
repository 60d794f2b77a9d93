// Finds the limited calls of a dispatcher that was lost, and so couldn't list them. Its last bids name their
// gates, and each call has left an open claim in the history of a workflow that seems to wait there. Whoever
// takes that workflow over lists the call, or else revokes the places of any that has yet to make its claim.
// The gates stay shut until all dispatchers have searched.
#pragma once

#include "server/workflows/beat.h"
#include "server/workflows/fan_out.h"
#include "server/workflows/limits.h"

namespace metalog::dispatcher {

class OrphanSearch {
 public:
  struct Hooks {
    std::function<Duration(std::optional<Bytes> id)> timeout_of;  // Without an ID, the longest.
    std::function<bool()> knows_members;
    std::function<bool()> have_all_searched;
  };

  OrphanSearch(Context& context, const Partitions& partitions, Limits& limits, Hooks hooks)
      : context_(context), partitions_(partitions), limits_(limits), hooks_(std::move(hooks)) {}

  // Without the bids, it searches at every gate.
  void begin(const std::optional<Bids>& lost);
  bool is_searching() const { return search_ && search_->stage != Stage::kDone; }

 private:
  enum class Stage { kAwaitingTables, kReading, kDone };

  struct Search {
    Time since;
    Time until;  // By then all those calls have timed out.
    Stage stage = Stage::kAwaitingTables;
    std::vector<Orphan> waiters;
    std::vector<Orphan> found;
    Lifetime lifetime;
  };

  void go_on();
  void read_histories();
  void read_history(const Orphan& waiter, uint32_t records, size_t tries, const FanOut::Finish& finish);
  // Whether a call may have places without a claim that shows it.
  bool check(Orphan waiter, const client::Page& newest);

  Context& context_;
  const Partitions& partitions_;
  Limits& limits_;
  const Hooks hooks_;
  std::optional<Search> search_;
};

}  // namespace metalog::dispatcher
