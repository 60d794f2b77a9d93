// Appends that wait for a link on another shard. Behind a stalled shard there are thousands, so a cut must
// cost only as much as it frees.
#pragma once

#include <map>
#include <set>
#include <tuple>

#include "common/base/check.h"
#include "server/ordering/state.h"

namespace metalog::storage {

class Waitlist {
 public:
  using Id = uint64_t;

  // It ends when the metalog orders or kills the shard's offset, and at `until` at the latest.
  struct Wait {
    ShardId shard = 0;
    EpochOffset epoch_offset;
    Time until = kNever;
  };

  void add(Id id, const Wait& wait);
  // It need not be waiting.
  void remove(Id id);
  // Moves those whose wait has ended to `ended`.
  void take_ended(const State& state, Time now, std::set<Id>& ended);
  Time next_time() const { return by_time_.empty() ? kNever : by_time_.begin()->first; }

 private:
  using OffsetKey = std::tuple<ShardId, Epoch, Offset, Id>;

  static OffsetKey key_of(Id id, const Wait& wait) {
    return {wait.shard, wait.epoch_offset.epoch, wait.epoch_offset.length, id};
  }

  std::map<Id, Wait> waits_;
  std::set<OffsetKey> by_offset_;  // The metalog decides a shard's offsets in this order.
  std::set<std::pair<Time, Id>> by_time_;
  MetaIndex seen_index_;
};

}  // namespace metalog::storage
