// Gives full storage loops their turns at emptying their folders and refilling, so that no shard loses two
// replicas at once.
#pragma once

#include "common/actor/env.h"
#include "server/sequencer/health/progress.h"

namespace metalog {

class Refiller {
 public:
  Refiller(Env& env, const AwakeClock& clock, const State& tip, const Progress& progress)
      : env_(env), clock_(clock), tip_(tip), progress_(progress) {}

  void poll();

 private:
  Env& env_;
  const AwakeClock& clock_;
  const State& tip_;
  const Progress& progress_;
  Time round_began_ = clock_.now();
};

}  // namespace metalog
