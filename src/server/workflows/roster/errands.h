// The calls that other dispatchers make for this one, since its engine is cut off from their function. All
// else about those workflows stays here: their tables, their queues and their places.
#pragma once

#include "server/workflows/roster/errand_post.h"
#include "server/workflows/roster/function_reach.h"
#include "server/workflows/roster/roster.h"

namespace metalog::dispatcher {

class Errands {
 public:
  using Done = std::function<void(const Answer&)>;

  // The roster must be there before the first call.
  Errands(const Context& context, ErrandPost& post, const FunctionReach& reach,
          const std::optional<Roster>& roster)
      : context_(context), post_(post), reach_(reach), roster_(roster) {}

  // Nothing if this dispatcher should call that function itself.
  std::optional<Correspondent> runner_for(const std::string& prefix, uint64_t number) const;
  // These two are as a Caller's.
  void call(const Correspondent& runner, const Call& call, Done done);
  void cancel(const Correspondent& runner, uint64_t number);
  // Call it every few seconds while an errand is open. False if its runner is gone.
  bool await(const Correspondent& runner);
  void record_failure(const Correspondent& runner, uint64_t number, uint16_t attempt) {
    post_.send(runner, number, ErrandFailure{attempt});
  }
  void on_letter(const ErrandLetter& letter);

 private:
  const Context& context_;
  ErrandPost& post_;
  const FunctionReach& reach_;
  const std::optional<Roster>& roster_;
  std::map<uint64_t, Done> open_;
};

}  // namespace metalog::dispatcher
