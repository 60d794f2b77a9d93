// An election by all outvotes an old disk only if "all" are today's sequencers, and those are read from the
// very disk that is in doubt. A cluster may have grown since it had one or two. So such an election, and such
// a founding, needs the *consent* of f+1 replicas of one shard: none of them has seen an entry that the
// candidate lacks. At least one has a current disk, and a cluster grows only while all are there to record
// that.
//
// But an old disk also names nodes that have been removed since, which are not among the f that may fail. So
// a loop with an empty disk counts only at a founding, or if all the shard's replicas consent. And if the
// configuration has sequencers that the disk lacks, every storage loop of the configuration must consent.
#pragma once

#include <functional>
#include <map>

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
  bool vouch(const std::vector<Address>& replicas) const;
  bool consents(const Member& node) const;

  Env& env_;
  const State tip_;
  entry::Founding placement_;           // Only its f and its replicas count.
  std::vector<Member> awaited_;         // Storage nodes that must all consent, and haven't yet.
  std::map<Address, bool> consenting_;  // With whether each counts toward the f+1.
  bool refused_ = false;
  bool given_ = false;
};

}  // namespace metalog::raft
