// If every sequencer loses its newest entries, their disks look as after an ordinary power loss, and the
// numbers of acknowledged records would be given out again. So storage loops keep those entries too, as
// *witnesses*. The metalog names a *panel* of a few *sets* of them, and each set is a shard's replicas.
//
// A cut, or a change of the panel or of the sequencers, is committed only when f+1 of any one set of the
// panel before it keep an entry of the leader's term that is no earlier. An election by all hears all but f
// of every set, and takes the newest log that they keep: see inquiry.h. The two always meet, so no timer
// bears on this.
//
// Other entries wait in the same way while a set answers. If none does, an operator needs them most. So they
// are committed, but a command is confirmed only once a set has it. A witness answers even while it writes,
// so a slow disk isn't taken for a dead one.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "common/base/awake_clock.h"
#include "common/wire/panel.h"
#include "server/sequencer/raft/log.h"

namespace metalog::raft {

// The leader's side, for one term.
class Panel {
 public:
  // `excused` has the names of nodes that nothing waits for, and must outlive this.
  Panel(Env& env, const AwakeClock& clock, const Log& log, const std::set<std::string>& excused)
      : env_(env), clock_(clock), log_(log), excused_(excused) {}

  // Whether this change is among the entries that can't do without witnesses.
  bool needs_witnesses(const entry::Membership& membership) const;
  // Whether the entry after the commit index may be committed. `first` is this term's first entry.
  bool allows_next(MetaIndex first);
  // Whether this committed entry would outlast its loss on every sequencer. It is no earlier than the term's
  // first.
  bool has_witnessed(MetaIndex entry) const;
  // Whether the next entry has waited so long for its witnesses, and it or a later one can't do without them.
  bool is_blocked_for(Duration duration) const;
  // Whether enough witnesses have lately answered for a cut to be committed.
  bool answers() const;
  // Whether a cut could be committed without these nodes. The panel can't change unless it could.
  bool answers_without(const std::set<Address>& nodes) const;
  // Whether one of the node's loops has said that it can't read or write its files, and hasn't answered
  // since.
  bool has_failing_witness(const Member& node) const;
  // If no set writes quickly, how long a write takes on the best of the slow witnesses. Otherwise zero.
  Duration slow_write() const;
  // Why they haven't, for a person. Empty if they have, or if it is too soon to tell.
  std::string obstacle() const;

  // Returns when to call it again.
  Time send();
  void on_answer(Address from, const wire::Kept& kept);
  // A relay has passed on a report of that loop, so it may reach one that the leader doesn't.
  void note_relay(Address loop, Address relay);
  // A better panel than the tip's, which could be committed now.
  std::optional<entry::SetWitnesses> review(const State& tip);

 private:
  struct Witness {
    MetaIndex sent;
    MetaIndex kept;
    bool owes_answer = false;
    unsigned repeats = 0;
    Time ask_at{};
    Time silent_at{};  // Unless it answers again.
    Time first_asked_at = kNever;
    Time writing_since = kNever;  // It has said that a write is slow,
    uint64_t writes_before = 0;   // when `quick_writes_` was this.
    Duration last_write{};        // About how long the last one took, if it was slow,
    Time wrote_at{};              // and when it ended.
    bool is_blank = false;
    bool is_failing = false;
    Address relay{};           // Repeats go this way too,
    bool needs_relay = false;  // and everything, while only that way answers.
  };

  using Counts = std::function<bool(const Witness&)>;

  const std::vector<WitnessSet>& sets() const { return log_.committed().panel().sets; }
  const Witness& witness_at(Address loop) const;
  bool is_heard(const Witness& witness) const { return clock_.now() < witness.silent_at; }
  // It is heard, and its disk doesn't hang while others work.
  bool is_up(const Witness& witness) const;
  // That, or it has had too little time to answer.
  bool may_be_up(const Witness& witness) const;
  bool is_fit(const WitnessSet& set, const Counts& is_up) const;
  bool needs_witnesses(Bytes entry) const;
  bool is_awaited(Address loop) const;
  bool is_filled(const WitnessSet& set, const Counts& counts) const;
  // The place of a set that is filled, or else of any, if all who are awaited count.
  std::optional<size_t> find_quorum(const Counts& counts) const;
  Duration patience() const;
  Time send_to(Address loop, Witness& witness, MetaIndex last);
  void ask_only_the_needed();

  Env& env_;
  const AwakeClock& clock_;
  const Log& log_;
  const std::set<std::string>& excused_;
  const Time began_ = clock_.now();
  std::map<Address, Witness> witnesses_;  // With those that may join the panel.
  size_t quickest_ = 0;                   // This set is sent each entry at once,
  MetaIndex shared_;                      // and the others those up to this one.
  Time share_at_{};
  Time waits_since_ = kNever;  // The next entry lacks only its witnesses.
  uint64_t quick_writes_ = 0;  // Those that the quickest set's witnesses have finished.
  Time review_at_{};
  std::vector<WitnessSet> candidates_;  // At the last review,
  std::vector<WitnessSet> chosen_;      // and the best of them.
};

}  // namespace metalog::raft
