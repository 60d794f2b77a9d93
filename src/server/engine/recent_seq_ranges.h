// The numbers that the last few cuts gave, which is all that an engine needs of the sequence ranges. An
// engine among hundreds wakes with cold caches, and a list for each shard would cost it several misses for
// every shard in every cut. So all shards share one ring, which is written in order.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "server/ordering/state.h"

namespace metalog::engine {

class RecentSeqRanges {
 public:
  explicit RecentSeqRanges(size_t count) : ring_(std::bit_ceil(count)) {}

  void on_entry(const State& state, const Change& change) {
    shards_.resize(state.shard_count());
    SeqNum tail = change.tail_before;
    for (const entry::Advance& advance : change.advances) {
      Shard& shard = shards_[advance.shard];
      const Extent& end = state.shard(advance.shard).ordered;
      ring_[++added_ & (ring_.size() - 1)] = {
          {end.records - advance.records, advance.records, tail + 1, state.time_ms()},
          end.length - advance.length,
          shard.newest};
      shard.newest = added_;
      if (advance.records > 0) shard.last_seq = tail += advance.records;
    }
  }

  void on_snapshot(const State& state) {
    shards_.assign(state.shard_count(), {});
    for (ShardId id = 0; id < state.shard_count(); ++id) {
      if (state.shard(id).ordered.records != Ordinal()) shards_[id].last_seq = state.tail();
    }
  }

  // Null if the record isn't ordered, or was ordered too long ago.
  const SeqRange* find(ShardId shard, Ordinal record) const {
    const Item* item = newest(shard, [&](const Item& one) { return one.seq_range.first <= record; });
    return item != nullptr && record - item->seq_range.first < item->seq_range.count ? &item->seq_range
                                                                                     : nullptr;
  }

  // The last sequence number that was given before this entry, which must be ordered. Zero if that was too
  // long ago.
  SeqNum last_before(ShardId shard, Offset entry) const {
    const Item* item = newest(shard, [&](const Item& one) { return one.first_entry <= entry; });
    return item != nullptr ? item->seq_range.first_seq - 1 : SeqNum();
  }

  // The shard has no record above this.
  SeqNum last_seq(ShardId shard) const { return shards_[shard].last_seq; }

 private:
  struct Item {
    SeqRange seq_range;  // It may be empty.
    Offset first_entry;
    uint64_t previous = 0;  // Of the same shard. Items are numbered from 1.
  };
  struct Shard {
    uint64_t newest = 0;
    SeqNum last_seq;
  };

  const Item* newest(ShardId shard, auto matches) const {
    for (uint64_t number = shards_[shard].newest; number != 0 && added_ - number < ring_.size();) {
      const Item& item = ring_[number & (ring_.size() - 1)];
      if (matches(item)) return &item;
      number = item.previous;
    }
    return nullptr;
  }

  std::vector<Item> ring_;
  uint64_t added_ = 0;
  std::vector<Shard> shards_;
};

}  // namespace metalog::engine
