#include "server/storage/log/layout.h"

#include <algorithm>

namespace metalog::wal {

const ShardLayout* Layout::known(ShardId shard) const {
  const auto found = finder_.lower_bound(shards_, shard);
  return found != shards_.end() && found->shard == shard ? &*found : nullptr;
}

ShardLayout& Layout::at(ShardId shard) { return finder_.enter(shards_, shard); }

Span Layout::span(ShardId shard) const {
  const ShardLayout* held = known(shard);
  return held != nullptr ? Span{held->begin, held->end()} : Span{};
}

Offset Layout::durable(ShardId shard) const {
  const ShardLayout* held = known(shard);
  return held != nullptr ? held->durable : Offset();
}

const Share* Layout::find(ShardId shard, Offset offset) const {
  const ShardLayout* held = known(shard);
  if (held == nullptr || offset < held->begin || offset >= held->end()) return nullptr;
  return &*std::ranges::upper_bound(held->shares, offset, {}, &Share::end);
}

bool Layout::is_live(const StoredBatch& batch, SegmentId segment) const {
  const Share* share = find(batch.shard, batch.end() - 1);
  return share != nullptr && share->segment == segment;
}

void Layout::add(const StoredBatch& batch, SegmentId segment) {
  if (batch.fresh) reset(batch.shard, batch.first);
  ShardLayout& held = at(batch.shard);
  CHECK(batch.first == held.end());
  if (held.shares.empty() || held.shares.back().segment != segment) held.shares.push_back({segment});
  held.shares.back().end = batch.end();
}

void Layout::mark_durable(ShardId shard, Offset end) {
  ShardLayout& held = at(shard);
  CHECK(end <= held.end());  // The writer disowns the batches that are dropped.
  held.durable = std::max(held.durable, end);
}

void Layout::truncate(ShardId shard, Offset end) {
  if (end >= span(shard).end) return;
  ShardLayout& held = at(shard);
  if (end <= held.begin) return reset(shard, end);
  const auto last = std::ranges::lower_bound(held.shares, end, {}, &Share::end);
  CHECK(last != held.shares.end());
  last->end = end;
  shares_dropped_ += held.shares.end() - (last + 1);
  held.shares.erase(last + 1, held.shares.end());
  held.durable = std::min(held.durable, end);
}

void Layout::reset(ShardId shard, Offset begin) {
  ShardLayout& held = at(shard);
  shares_dropped_ += held.shares.size();
  held = {.shard = shard, .begin = begin, .durable = begin};
}

void Layout::release(ShardId shard, Offset begin) {
  const Span old = span(shard);
  begin = std::min(begin, old.end);
  if (begin <= old.begin) return;
  ShardLayout& held = at(shard);
  const auto kept = std::ranges::upper_bound(held.shares, begin, {}, &Share::end);
  shares_dropped_ += kept - held.shares.begin();
  held.shares.erase(held.shares.begin(), kept);
  held.begin = begin;
  held.durable = std::max(held.durable, begin);
}

void Layout::replay(const StoredBatch& batch, SegmentId segment) {
  if (!batch.fresh) {
    const Span held = span(batch.shard);
    truncate(batch.shard, std::max(batch.first, held.begin));
    // The manifest may already show a later release or truncation, or an earlier segment may be lost.
    if (batch.first < held.begin || batch.first > held.end) return;
  }
  add(batch, segment);
  mark_durable(batch.shard, batch.end());
}

void Layout::lose(SegmentId segment) {
  for (const ShardLayout& held : shards_) {
    const auto lost = std::ranges::find(held.shares, segment, &Share::segment);
    if (lost == held.shares.end()) continue;
    truncate(held.shard, lost == held.shares.begin() ? held.begin : (lost - 1)->end);
  }
}

Layout Layout::durable_part() const {
  Layout part(shards_);
  for (const ShardLayout& held : shards_) part.truncate(held.shard, held.durable);
  return part;
}

}  // namespace metalog::wal
