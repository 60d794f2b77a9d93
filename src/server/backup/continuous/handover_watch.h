// Follows the steps, and tells the leader when a standby asks for a handover, or an operator has given the
// place to another restore, so that the log stops. The sites share nothing but the bucket.
#pragma once

#include "server/backup/continuous/context.h"
#include "server/backup/continuous/task.h"

namespace metalog::backup {

class HandoverWatch {
 public:
  HandoverWatch(Env& env, const ContinuousOptions& options, const Feed& feed)
      : env_(env), options_(options), feed_(feed) {}

  // It has looked, and no other site has replaced this one.
  bool may_copy() const { return has_looked_ && !is_promoted() && !is_replaced(); }
  // The metalog is too old to take the decision, so only a halt of the storage nodes stops the log.
  bool must_halt() const {
    return (is_promoted() || is_replaced()) && feed_.state().version() < kThirdClusterVersion;
  }
  const Steps& steps() const { return steps_; }
  std::string problem() const;

  // It goes on from these, which name this site as the owner. The bucket may have been emptied.
  void resume_from(Steps steps);
  // Call it at least once a tick.
  void poll();

 private:
  bool is_promoted() const { return !steps_.decisions.empty() || feed_.state().handover().step == kLastStep; }
  // An operator has said that another site is the real one, and hasn't taken that back.
  bool is_replaced() const;
  entry::Handover newest() const;
  void look();
  void tell();

  Env& env_;
  const ContinuousOptions& options_;
  const Feed& feed_;
  std::optional<Task> task_{env_};
  bool has_looked_ = false;
  const Time gives_up_at_ = env_.now + wire::kLongestFirstLook;
  Time look_at_{};
  Time told_at_{};
  std::pair<Address, IncarnationId> told_;
  Steps steps_;
  entry::Handover before_look_;  // The metalog's, when the look for those steps began.
};

}  // namespace metalog::backup
