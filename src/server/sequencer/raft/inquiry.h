// Before an election by all, the candidate hears the witnesses: see panel.h. It asks those of every panel
// from its commit index to the end of its log, and takes the newest log that they keep.
//
// Sequencers that have all lost entries may have lost terms too, and would use one twice. So the candidate
// then has the witnesses sync an *era* that is higher than any of theirs, and takes its term from that.
//
// It begins when all the sequencers have granted their pre-votes, and holds for as long as those boots run.
// Whatever they have lost was lost before they began. Their votes cover the rest.
#pragma once

#include <map>
#include <set>

#include "common/wire/panel.h"
#include "server/sequencer/raft/campaign.h"

namespace metalog::raft {

class Inquiry {
 public:
  // `round` has never been used in this boot. `log` must not change. `excused`
  // has names, and must outlive this.
  Inquiry(Env& env, const Log& log, std::vector<entry::Boot> electors, uint64_t round,
          const std::set<std::string>& excused);

  const std::vector<entry::Boot>& electors() const { return electors_; }
  // Asks those whose answers it lacks.
  void ask() const;
  void on_answer(Address loop, const wire::TellKept& tell);
  // What a witness has of a newer log, if that continues the candidate's committed entries.
  std::optional<Campaign::Branch> newer_branch() const;
  // The lowest term in which the candidate may lead, once it knows.
  std::optional<Term> poll();
  // What it waits for, for a person.
  std::string obstacle() const;

 private:
  struct Witness {
    Member node;
    bool has_answered = false;
    bool counts = false;  // It has lost nothing that matters.
    uint64_t era = 0;
    wire::LogEnd end;
    std::vector<std::string> entries;
  };

  void add_panel_of(const State& state);
  // Whether this stage still needs the witness.
  bool owes(const Witness& witness) const;
  // Those that the first set which lacks any could go on with.
  std::vector<std::string> lacking() const;
  const Witness* find_newer() const;

  Env& env_;
  const Log& log_;
  const std::vector<entry::Boot> electors_;
  const std::set<std::string>& excused_;
  wire::AskKept ask_;  // Its era is zero until the witnesses have been heard.
  size_t f_ = 0;
  std::set<WitnessSet> sets_;
  std::map<Address, Witness> witnesses_;  // Without nodes that had been removed.
};

}  // namespace metalog::raft
