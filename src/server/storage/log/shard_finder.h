// Finds a shard in a list that is sorted by shard. Among hundreds, a search would miss the cache at each
// step, so it first tries the place where the shard was last entered.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/types.h"

namespace metalog::wal {

class ShardFinder {
 public:
  // The first item whose `shard` is not lower.
  template <class Items>
  auto lower_bound(Items& items, ShardId shard) const {
    const size_t place = shard < places_.size() ? places_[shard] : 0;
    if (place < items.size() && items[place].shard == shard) return items.begin() + place;
    return std::ranges::lower_bound(items, shard, {}, [](const auto& item) { return item.shard; });
  }

  // The shard's item, which is added if it is missing.
  template <class Item>
  Item& enter(std::vector<Item>& items, ShardId shard) {
    auto found = lower_bound(items, shard);
    if (found == items.end() || found->shard != shard) found = items.insert(found, {.shard = shard});
    if (shard >= places_.size()) places_.resize(shard + 1);
    places_[shard] = static_cast<ShardId>(found - items.begin());
    return *found;
  }

 private:
  std::vector<ShardId> places_;
};

}  // namespace metalog::wal
