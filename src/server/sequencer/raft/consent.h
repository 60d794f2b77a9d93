// An election by all outvotes an old disk only if "all" are today's sequencers, and those are read from the
// very disk that is in doubt. A cluster may have grown since it had one or two. So such an election, and such
// a founding, needs the *consent* of every storage loop that the candidate names: none of them has seen an
// entry that it lacks. No smaller number is enough, since an old disk also names nodes that have been
// removed, and those are not among the f that may fail.
//
// A loop with an empty disk knows nothing, so it counts only if the candidate's metalog has never used it,
// and an empty disk is what it should have. Only an operator can know that a dead or emptied node hides no
// newer metalog, and *excuses* it.
#pragma once

#include <map>
#include <set>

#include "common/actor/env.h"
#include "common/wire/consent.h"
#include "server/ordering/state.h"

namespace metalog::raft {

// Among so few, one old disk is no minority.
inline constexpr size_t kMostThatNeedConsent = 2;

class Consent {
 public:
  // `tip` is at the end of the candidate's log. If that is empty, the `configured` nodes are asked.
  // `excused` has names, and must outlive this.
  Consent(Env& env, State tip, const std::vector<Member>& configured, const std::set<std::string>& excused);

  void on_answer(Address loop, const wire::Seen& seen);
  bool given() const { return first_lacking() == nullptr; }
  // Why not, for a person.
  std::string obstacle() const;
  // Any loop's refusal voids the excuses, also that of a node which is too new for the candidate to name.
  bool is_refused() const;

 private:
  // A node's is the last, in this order, that any of its loops has.
  enum class Answer { kConsents, kEmpty, kSilent, kRefuses };

  bool is_unused(Address loop) const;
  Answer answer_of(const Member& node) const;
  const Member* first_lacking() const;
  std::string refuser() const;

  Env& env_;
  const State tip_;
  const std::set<std::string>& excused_;
  std::vector<Member> asked_;
  std::map<Address, Answer> answers_;
};

}  // namespace metalog::raft
