// One attempt to be elected: a round of pre-votes, and then a round of votes.
//
// Either a voter wins a majority of voters, or anyone wins all the sequencers, learners too. For the second
// way the votes must come from the boots that gave the pre-votes. Then every vote was cast after the last of
// those boots began, so whatever a learner has forgotten, some vote took it into account.
#pragma once

#include <set>

#include "common/actor/env.h"
#include "server/sequencer/raft/log.h"
#include "server/sequencer/raft/messages.h"

namespace metalog::raft {

class Campaign {
 public:
  // Its round must never have been used in this boot.
  Campaign(const VoteRequest& request, const std::vector<Address>& sequencers);

  const VoteRequest& request() const { return request_; }
  // Goes on from pre-votes to votes, in that term at least.
  void begin_voting(uint64_t round, Term least);
  // Asks the others that haven't granted yet.
  void ask(Env& env) const;
  // Its own vote comes this way too.
  void count(Address from, const VoteReply& reply);

  // Only the boots that the candidate's log admits count.
  bool won_by_voters(Address self, const Log& log) const;
  // The boots of all, if they all granted. Otherwise empty.
  std::vector<entry::Boot> won_by_all() const;
  // Entries that came with the pre-votes, and lead from one of this log's to a later term than its last.
  struct Branch {
    MetaIndex previous;
    std::deque<std::string> entries;
  };
  std::optional<Branch> later_branch(const Log& log) const;

 private:
  struct Ballot {
    Address from{};
    BootId pre_vote_boot{};
    BootId boot{};
    bool granted = false;
    bool voter = false;
    MetaIndex commit;
  };

  VoteRequest request_;
  std::vector<Ballot> ballots_;
  std::set<std::string> entries_;
};

}  // namespace metalog::raft
