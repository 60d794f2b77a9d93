// Whether a further replica fits on a storage loop, by the loops' reports and the copies that are under way.
#pragma once

#include "server/sequencer/health/progress.h"

namespace metalog {

enum class Fit : uint8_t {
  kNone,
  kTight,
  kEasy,  // It leaves room for further appends.
};

class Rooms {
 public:
  Rooms(const State& tip, const Progress& progress);

  // Sets aside what the loop lacks of the shard.
  void reserve(ShardId shard, Address loop);
  // A loop that hasn't told its room is taken to have enough.
  Fit fit(ShardId shard, Address loop) const;

 private:
  uint64_t stored_bytes(ShardId shard, Address loop) const;

  const State& tip_;
  const Progress& progress_;
  std::vector<uint64_t> shard_bytes_;
  std::map<Address, uint64_t> reserved_bytes_;
};

}  // namespace metalog
