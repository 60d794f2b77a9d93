// A follower that is far behind can't use its primary's new batches, so it asks to be told only their
// offsets.
#pragma once

#include <boost/container/flat_map.hpp>

#include "common/base/types.h"
#include "common/wire/address.h"

namespace metalog::storage {

class PausedStreams {
 public:
  // Unless the follower asks again.
  static constexpr Duration kPause = 150ms;

  void set(ShardId shard, Address follower, bool is_paused, Time now) {
    ends_[{shard, follower}] = is_paused ? now + kPause : now;
  }
  bool is_paused(ShardId shard, Address follower, Time now) {
    const auto found = ends_.find({shard, follower});
    if (found == ends_.end()) return false;
    if (now < found->second) return true;
    ends_.erase(found);
    return false;
  }

 private:
  boost::container::flat_map<std::pair<ShardId, Address>, Time> ends_;
};

}  // namespace metalog::storage
