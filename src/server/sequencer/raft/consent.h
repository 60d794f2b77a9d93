// An election by all outvotes an old disk only if "all" are today's sequencers, and those are read from the
// very disk that is in doubt. A cluster may have grown since it had one or two. So such an election, and such
// a founding, needs the *consent* of f+1 replicas of one shard: none of them has seen an entry that the
// candidate lacks. At least one has a current disk, and a cluster grows only while all are there to record
// that.
//
// A node that was removed while it was down has recorded nothing, and an old disk still names it. So if the
// configuration has sequencers that the disk lacks, only the replicas of the configuration count.
#pragma once

#include <functional>
#include <set>

#include "common/actor/env.h"
#include "common/wire/consent.h"
#include "server/ordering/state.h"

namespace metalog::raft {

// Among so few, one old disk is no minority.
inline constexpr size_t kMostThatNeedConsent = 2;

class Consent {
 public:
  // `tip` is at the end of the candidate's log. If that is empty, the replicas are those of `founding`.
  Consent(Env& env, State tip, const std::function<entry::Founding()>& founding,
          const std::vector<Member>& configured);

  void on_answer(Address loop, const wire::Seen& seen);
  bool given() const { return given_; }
  // Why not, for a person.
  std::string obstacle() const;

 private:
  Env& env_;
  const State tip_;
  entry::Founding placement_;  // Only its f and its replicas count.
  std::set<Address> consenting_;
  bool doubts_replicas_ = false;  // Some don't count.
  bool refused_ = false;
  bool given_ = false;
};

}  // namespace metalog::raft
