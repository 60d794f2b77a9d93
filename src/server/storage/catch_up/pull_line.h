// The order in which a loop's replicas pull their pages. Each has only one pull in flight, but a loop with a
// hundred of them would ask its peers for more than those can spare. Taking turns also keeps them in step, so
// that a peer reads each block of its disk once for all.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "common/base/types.h"

namespace metalog::storage {

class PullLine {
 public:
  // Joins the line, unless the shard is in it. Returns when to ask again, or nothing if the shard may pull
  // now. Then it has a place until it gives that up, or at most until `until`.
  std::optional<Time> take_place(ShardId shard, Time now, Time until) {
    if (std::ranges::find(waiting_, shard) == waiting_.end()) waiting_.push_back(shard);
    Place& place = *std::ranges::min_element(places_, {}, &Place::free_at);
    if (place.free_at > now || waiting_.front() != shard) return std::max(place.free_at, now);
    waiting_.pop_front();
    place = {shard, until};
    return std::nullopt;
  }

  void free_place(ShardId shard, Time at) {
    for (Place& place : places_) {
      if (place.shard == shard) place = {std::nullopt, at};
    }
  }
  void leave(ShardId shard) { std::erase(waiting_, shard); }

 private:
  struct Place {
    std::optional<ShardId> shard;
    Time free_at;
  };

  std::array<Place, 2> places_;
  std::deque<ShardId> waiting_;
};

}  // namespace metalog::storage
