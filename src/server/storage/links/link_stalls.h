// The shards whose logs stand still though this loop has sent them links. An append that waited for one would
// keep its engine's credit and its links on sound shards, and so hold up appends that don't need that shard.
// It is sent back to its engine instead, until the shard's log moves.
#pragma once

#include <map>

#include "common/base/backoff.h"
#include "server/ordering/state.h"

namespace metalog::storage {

class LinkStalls {
 public:
  explicit LinkStalls(const State& state) : state_(state) {}

  // How long the shard may stand still. It grows with each stall, so that one that is only slow gets its
  // links.
  Duration patience(ShardId shard) const {
    const auto found = stalls_.find(shard);
    return doubled(kPatience, found == stalls_.end() ? 0 : found->second.count, kMostDoublings);
  }
  void note_stall(ShardId shard, Time now) {
    if (!is_stalled(shard)) stalls_[shard] = {length_of(shard), now + kProbePeriod, stalls_[shard].count + 1};
  }
  void note_ordered(ShardId shard, Duration took) {
    if (took < kPatience) stalls_.erase(shard);
  }

  bool is_stalled(ShardId shard) const {
    const auto found = stalls_.find(shard);
    return found != stalls_.end() && found->second.length == length_of(shard);
  }
  // Whether to send a stalled shard one link anyway. If nobody else writes to it, only that can move its log.
  bool take_turn_to_probe(ShardId shard, Time now) {
    Time& probe_at = stalls_.at(shard).probe_at;
    if (now < probe_at) return false;
    probe_at = now + kProbePeriod;
    return true;
  }

 private:
  static constexpr Duration kPatience = 1s;
  static constexpr unsigned kMostDoublings = 6;
  static constexpr Duration kProbePeriod = 500ms;

  struct Stall {
    Offset length;
    Time probe_at;
    unsigned count = 0;  // Since a link was last ordered quickly.
  };

  Offset length_of(ShardId shard) const { return state_.shard(shard).ordered.length; }

  const State& state_;
  std::map<ShardId, Stall> stalls_;
};

}  // namespace metalog::storage
