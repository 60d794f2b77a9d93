// The witnesses of a cluster that has no panel yet, as at the second cluster version: see panel.h. The leader
// commits a cut only when storage nodes have synced the fact that it exists, or are late. They halt on a
// metalog that lacks it.
//
// An election by all asks no panel that the sequencers have all lost. So no cut follows the first one until
// enough of these witnesses have synced its place, however late they are.
#pragma once

#include "common/base/awake_clock.h"
#include "common/wire/report.h"
#include "common/wire/witness.h"
#include "server/sequencer/raft/log.h"

namespace metalog::raft {

class Witnesses {
 public:
  Witnesses(Env& env, const AwakeClock& clock, const Log& log) : env_(env), clock_(clock), log_(log) {}

  // `durable` is an entry of the leader's term that a majority has synced. Returns how far it may commit.
  MetaIndex poll(MetaIndex durable);
  // Whether so many have synced this entry that a metalog without it finds too few to follow it.
  bool has_outvoted(MetaIndex entry) const;
  // Whether the next cut must wait for that.
  bool holds_cuts_back(const State& tip) const;
  // When to poll again.
  Time due() const { return due_; }
  void on_answer(const wire::Witnessed& answer);
  // Of any loop's registered boot. `relay` is zero if it came directly.
  void on_report(const wire::Report& report, Address relay);
  // Loops that are no witnesses would go on beside those that halt. So after an
  // election by all, the leader registers only witnesses, and serves nothing, until enough of them follow
  // this metalog.
  bool may_object() const;
  // That wait, for a person. It is empty if there is none.
  std::string obstacle() const;
  bool has(Address loop) const { return std::ranges::count(witnesses_, loop, &Witness::address) > 0; }

 private:
  struct Witness {
    Address address{};
    Address way{};  // Itself, or a relay.
    bool follows = false;
    MetaIndex asked;
    MetaIndex synced;
    Time ask_at{};
    Time owes_since{};       // It has been asked for more than it has synced, without progress.
    Time congested_until{};  // A wait for it would add its queue to every append once more.
    unsigned repeats = 0;
  };

  void choose();
  void ask(Witness& witness, MetaIndex cut);
  bool is_witnessed(MetaIndex cut);

  Env& env_;
  const AwakeClock& clock_;
  const Log& log_;
  std::vector<Witness> witnesses_;
  size_t enough_followers_ = 0;
  bool is_large_ = false;
  bool shares_all_nodes_ = false;             // Every shard needs most of the witnesses' nodes.
  MetaIndex first_panel_ = MetaIndex::max();  // A committed entry that is no earlier.
  Time choose_at_{};
  Time due_ = kNever;
};

}  // namespace metalog::raft
