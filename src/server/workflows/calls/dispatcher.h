// Calls a workflow's function when the workflow is started, signalled, due or has failed. All that it must
// remember is in the log, so any other can take its work over. See docs/protocol/dispatcher.md.
#pragma once

#include "server/workflows/calls/calls.h"
#include "server/workflows/calls/trim_sweep.h"
#include "server/workflows/limits/orphan_search.h"
#include "server/workflows/limits/pace_sweep.h"
#include "server/workflows/roster/errand_runner.h"
#include "server/workflows/roster/reach.h"
#include "server/workflows/roster/roster.h"

namespace metalog::dispatcher {

// A state machine with no sockets, threads or clocks inside. Its driver runs the callbacks that it has given
// to the log and the caller, and then calls `poll`. None of them may run once it is destroyed.
class Dispatcher final : Partition::Listener {
 public:
  Dispatcher(World world, Options options);

  // Its own engine's. Call it before `set_functions`, since their records may need that version.
  void set_version(ClusterVersion version) { context_.version = std::max(context_.version, version); }
  // It calls none before the first time. Open calls go on, also those of a function that has gone.
  // They reflect the log up to `as_of`.
  void set_functions(const std::vector<Function>& functions, uint64_t as_of);
  void set_limits(const std::vector<Limit>& limits);
  // Whether either may have changed since. If so, it calls none until it is given them again.
  bool needs_functions() const { return functions_as_of_ < context_.registry_needed; }
  ClusterVersion version() const { return context_.version; }
  // Returns the time of the next turn, unless an answer arrives first.
  Time poll();
  // The node has been told to stop. True once the others have been told to take over.
  bool hand_over();
  // For a sandbox, which has one dispatcher. It skips from timer to timer, and only while no call is open or
  // due.
  objects::Task<objects::Done> advance(uint64_t to_ms);
  Checks& checks() { return calls_.checks(); }
  // Whether a function may be running for a call of this dispatcher's.
  bool has_open_calls() const { return calls_.has_open(); }
  void describe(Health& health) const;
  std::vector<FunctionMetrics> describe_functions() const { return calls_.describe_functions(); }

 private:
  void ask_for_partitions();
  void ask_for_erasures();
  void take_seat();
  void on_loss(const std::optional<Bids>& bids);
  void on_others_beat(const Beat& beat);
  void on_letter(const ErrandLetter& letter, uint64_t time_ms);
  void leave(bool has_listed_calls);
  // By shard, whether it would be this dispatcher's if these had the seats.
  std::vector<bool> share_among(const std::vector<std::string>& members) const;
  void load(ShardId shard);
  size_t count(Phase phase) const;
  void describe(Beat& beat);
  // When the next call is due. Zero while there is any work.
  uint64_t rests_until_ms() const;
  void on_change(Partition& partition, Table::Handle handle, const client::Record& note) override {
    ++changes_;
    calls_.on_change(partition, handle, note);
  }
  void on_ready(Partition& partition) override { calls_.review(partition.shard()); }
  void on_left_behind(Partition& partition) override;

  enum class Leaving { kNo, kBequeathing, kTelling, kTold };

  Context context_;
  wire::Partitions layout_;
  Census census_{context_, layout_};
  Partitions partitions_;
  Pools pools_;
  FunctionReach function_reach_{context_};
  std::optional<Roster> roster_;
  ErrandPost post_{context_, layout_, std::bind_front(&Dispatcher::on_letter, this)};
  Errands errands_{context_, post_, function_reach_, roster_};
  ErrandRunner errand_runner_{
      context_, post_, [this](Call& call, const std::string& name) { return calls_.address(call, name); }};
  Calls calls_{context_,
               partitions_,
               pools_,
               function_reach_,
               errands_,
               [this](const std::string& name, Pool& pool) { roster_->introduce(name, pool); },
               [this](const std::string& name, uint64_t boot) { return roster_->is_alive(name, boot); }};
  OrphanSearch orphan_search_{
      context_,
      partitions_,
      calls_.limits(),
      {std::bind_front(&Calls::timeout_of, &calls_), std::bind_front(&Calls::is_own, &calls_),
       [this] { return !roster_->active().empty(); }, [this] { return roster_->have_all_searched(); },
       [this] { return roster_->may_have_lost_calls(); }}};
  TrimSweep sweep_{context_, partitions_};
  PaceSweep pace_sweep_{context_, [this] { return roster_ && roster_->seat() == 0U; }};
  Reach reach_{context_, layout_, [this] { return needs_functions(); },
               [this] { return !roster_ || roster_->stands_by(); }};
  std::optional<std::vector<Function>> functions_;
  std::vector<Limit> limits_;
  uint64_t functions_as_of_ = 0;
  uint64_t changes_ = 0;
  Leaving leaving_ = Leaving::kNo;
};

}  // namespace metalog::dispatcher
