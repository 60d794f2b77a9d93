// How many ordinary shards each shard counts as when the load is balanced, judged by the entries that it gets
// ordered. Small differences and short bursts change no weight, and so move nothing.
#pragma once

#include <vector>

#include "server/ordering/state.h"

namespace metalog {

class ShardWeights {
 public:
  // A weight changes once it has been clearly wrong for `patience`. The first weights come after a tenth of
  // that, or sooner if the load is even.
  ShardWeights(const State& tip, Duration patience, Time now);

  void observe(Time now);
  // Until then all are one, and a leader that went by them would undo the moves of the last.
  bool are_measured() const { return are_measured_; }
  int of(ShardId shard) const { return shards_[shard].weight; }

 private:
  struct Shard {
    Offset length;  // When the period began.
    int weight = 1;
    Time fitted_at;
  };

  // The weights that this period alone would give.
  std::vector<double> measure(Time now) const;

  const State& tip_;
  const Duration patience_;
  std::vector<Shard> shards_;
  Time period_began_;
  Time measured_at_;
  bool are_measured_ = false;
};

}  // namespace metalog
