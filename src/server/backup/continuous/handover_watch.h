// Tells the leader when a standby asks for a handover, so that the log stops. The two sites share nothing but
// the bucket.
#pragma once

#include "server/backup/continuous/context.h"
#include "server/backup/continuous/task.h"

namespace metalog::backup {

class HandoverWatch {
 public:
  HandoverWatch(Env& env, const ContinuousOptions& options, const Feed& feed)
      : env_(env), options_(options), feed_(feed) {}

  // It has looked, and no standby has been promoted.
  bool may_copy() const { return step_ && !is_promoted(); }
  std::string problem() const;
  // Call it at least once a tick.
  void poll();

 private:
  bool is_promoted() const {
    return (step_ && step_->is_decided()) || feed_.state().handover().step == kLastStep;
  }

  Env& env_;
  const ContinuousOptions& options_;
  const Feed& feed_;
  Task task_{env_};
  Time look_at_{};
  Time tell_at_{};
  std::optional<HandoverStep> step_;
};

}  // namespace metalog::backup
