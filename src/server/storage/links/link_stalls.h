// The shards whose logs stand still though this loop has sent them links, or that answer none. An append that
// waited for one would keep its engine's credit and its links on sound shards, and so hold up appends that
// don't need that shard. It is sent back to its engine instead, until the shard's log moves, or it answers
// or refuses.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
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
  // A `silent` one may be cut off from this loop, while others move its log.
  void note_stall(ShardId shard, Time now, bool silent) {
    if (!is_stalled(shard)) stalls_[shard] = {length_of(shard), now + kProbePeriod, stalls_[shard].count + 1};
    stalls_[shard].silent |= silent;
  }
  void note_link(ShardId shard, Time now) { silent_since_.try_emplace(shard, now); }
  void note_answer(ShardId shard) {
    silent_since_.erase(shard);
    if (const auto found = stalls_.find(shard); found != stalls_.end()) found->second.silent = false;
  }
  // When it was sent the first link since its last answer, or kNever.
  Time silent_since(ShardId shard) const {
    const auto found = silent_since_.find(shard);
    return found == silent_since_.end() ? kNever : found->second;
  }
  // A shard that refuses links for good has no reason to move, and holds up nobody.
  void note_refusal(ShardId shard) {
    if (!is_stalled(shard)) return;
    Stall& stall = stalls_.at(shard);
    stall = {.length = Offset::max(), .count = stall.count - 1};
  }
  void note_ordered(ShardId shard, Duration took) {
    if (took < kPatience) stalls_.erase(shard);
  }

  bool is_stalled(ShardId shard) const {
    const auto found = stalls_.find(shard);
    return found != stalls_.end() && (found->second.silent || found->second.length == length_of(shard));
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
    bool silent = false;
  };

  Offset length_of(ShardId shard) const { return state_.shard(shard).ordered.length; }

  const State& state_;
  std::map<ShardId, Stall> stalls_;
  boost::unordered_flat_map<ShardId, Time> silent_since_;
};

}  // namespace metalog::storage
