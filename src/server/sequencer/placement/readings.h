// A replica counts as healthy until someone finds its bad blocks. So the leader removes one only after
// another, which stays, has read its own copy from the disk. Damage that this meets is mended while all
// copies exist.
#pragma once

#include "common/actor/env.h"
#include "common/wire/reading.h"
#include "server/sequencer/health/progress.h"

namespace metalog {

class Readings {
 public:
  Readings(Env& env, const AwakeClock& clock, const State& tip, const Progress& progress)
      : env_(env), clock_(clock), tip_(tip), progress_(progress) {}

  // Whether one of these replicas has read its copy. If not, it asks them, and must be called again soon.
  bool require(ShardId shard, const std::vector<Address>& staying);
  void on_answer(const wire::TellReading& answer);

 private:
  struct Heard {
    wire::TellReading answer;
    Time at;
  };

  uint64_t check_of(ShardId shard) const;
  wire::Reading reading_of(ShardId shard, Address replica) const;
  void ask(ShardId shard, Address replica);

  Env& env_;
  const AwakeClock& clock_;
  const State& tip_;
  const Progress& progress_;
  std::map<std::pair<ShardId, Address>, Heard> heard_;
};

}  // namespace metalog
