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
      if (advance.records == 0) continue;
      Shard& shard = shards_[advance.shard];
      const Ordinal first = state.shard(advance.shard).ordered.records - advance.records;
      ring_[++added_ & (ring_.size() - 1)] = {{first, advance.records, tail + 1, state.time_ms()},
                                              shard.newest};
      shard = {added_, tail += advance.records};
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
    for (uint64_t number = shards_[shard].newest; number != 0 && added_ - number < ring_.size();) {
      const Item& item = ring_[number & (ring_.size() - 1)];
      if (record >= item.seq_range.first)
        return record - item.seq_range.first < item.seq_range.count ? &item.seq_range : nullptr;
      number = item.previous;
    }
    return nullptr;
  }

  // The shard has no record above this.
  SeqNum last_seq(ShardId shard) const { return shards_[shard].last_seq; }

 private:
  struct Item {
    SeqRange seq_range;
    uint64_t previous = 0;  // Of the same shard. Items are numbered from 1.
  };
  struct Shard {
    uint64_t newest = 0;
    SeqNum last_seq;
  };

  std::vector<Item> ring_;
  uint64_t added_ = 0;
  std::vector<Shard> shards_;
};

}  // namespace metalog::engine
