// Which offsets each shard holds, and in which segments. It costs 16 bytes for each shard in each segment.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "server/storage/log/format.h"
#include "server/storage/log/log.h"
#include "server/storage/log/shard_finder.h"

namespace metalog::wal {

// The offsets from the previous portion's end, or the span's beginning, up to `end`.
struct Portion {
  SegmentId segment = 0;
  Offset end;
};

struct ShardLayout {
  Offset end() const { return portions.empty() ? begin : portions.back().end; }

  ShardId shard = 0;
  Offset begin;
  Offset durable;
  std::vector<Portion> portions;
};

// A shard's remnant, as log.h describes it, is listed as a further shard. It may have gaps.
inline constexpr ShardId kRemnantBit = 1 << 15;
constexpr ShardId remnant_of(ShardId shard) { return shard | kRemnantBit; }
constexpr bool is_remnant(ShardId shard) { return (shard & kRemnantBit) != 0; }

class Layout {
 public:
  Layout() = default;
  explicit Layout(std::vector<ShardLayout> shards) : shards_(std::move(shards)) {}

  // In the order of their IDs.
  const std::vector<ShardLayout>& shards() const { return shards_; }
  Span span(ShardId shard) const;
  Offset durable(ShardId shard) const;
  // Null outside the span.
  const Portion* find(ShardId shard, Offset offset) const;
  bool is_live(const StoredBatch& batch, SegmentId segment) const;

  // The batch is fresh, or at the end of its span.
  void add(const StoredBatch& batch, SegmentId segment);
  void mark_durable(ShardId shard, Offset end);
  void truncate(ShardId shard, Offset end);
  void reset(ShardId shard, Offset begin);
  void release(ShardId shard, Offset begin);

  // For recovery: adds a durable batch if it fits, in place of those that it supersedes.
  void replay(const StoredBatch& batch, SegmentId segment);
  // For recovery: ends each span where it first enters one of these segments, which are in order.
  void lose(std::span<const SegmentId> segments, bool keeps_remnants);
  // Lets go of what the spans have durably again, or of all.
  void release_remnants(bool all);

  // A copy in which each span ends at its durable offset.
  Layout durable_part() const;
  // Counts what calls for a new manifest. A portion that has gone may have been the last in its segment, and
  // only a span's new beginning tells a boot that an empty log can't give the index again.
  uint64_t changes() const { return changes_; }
  // How often a shard has lost all its batches at once.
  uint64_t resets() const { return resets_; }

 private:
  const ShardLayout* known(ShardId shard) const;
  ShardLayout& at(ShardId shard);

  std::vector<ShardLayout> shards_;
  ShardFinder finder_;
  uint64_t changes_ = 0;
  uint64_t resets_ = 0;
};

}  // namespace metalog::wal
