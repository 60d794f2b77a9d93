// How long a call with places may take to reach its function after a gateway has given it up. Its places are
// revoked then, and if every call began later than that, no limited step would ever run.
#pragma once

#include <map>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog::dispatcher {

class LateStarts {
 public:
  // A gateway that has answered at once has no backlog.
  Duration patience(Duration gateways_wait, Time now) const;
  // No run of that call had begun.
  void on_revoked(uint64_t call, Time deadline, Time now);
  // A run that finds its places revoked suspends at the limit again.
  void on_suspension(Bytes data, Time now);

 private:
  int64_t factor(Time now) const { return now < forget_at_ ? factor_ : 1; }

  std::map<uint64_t, Time> revoked_;  // The calls' deadlines, by their numbers.
  int64_t factor_ = 1;
  Time forget_at_{};
};

}  // namespace metalog::dispatcher
