// Where one segment's batches are. The layout says which of them still count.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "server/storage/log/format.h"
#include "server/storage/log/shard_finder.h"

namespace metalog::wal {

class BatchTable {
 public:
  // One shard's batches, in order and without a gap. A deque grows without a pause.
  using Row = std::deque<StoredBatch>;
  struct Range {
    Row::const_iterator begin;
    Row::const_iterator end;
  };

  // Supersedes the shard's batches at the same or a higher offset.
  void add(const StoredBatch& batch);
  // The batch that begins at `first`, and its shard's later ones. Empty if none begins there.
  Range from(ShardId shard, Offset first) const;
  // The batch that has this entry, or null.
  const StoredBatch* containing(ShardId shard, Offset offset) const;
  // The batches that have entries in the block.
  std::vector<StoredBatch> touching(uint64_t block) const;
  std::vector<StoredBatch> by_position() const;
  // By shard, and then by offset.
  void for_each(const auto& visit) const {
    for (const ShardRow& shard : rows_) std::ranges::for_each(shard.row, std::cref(visit));
  }
  size_t memory_bytes() const;

  // Never empty.
  Buffer encode(const Segment& segment) const;
  static std::optional<BatchTable> decode(Bytes bytes, const Segment& segment);

 private:
  struct ShardRow {
    ShardId shard = 0;
    Offset end;  // Of the last batch, which has mostly left the cache when the next one comes.
    Row row;
  };

  std::vector<ShardRow> rows_;  // By rising shard.
  ShardFinder finder_;
};

}  // namespace metalog::wal
