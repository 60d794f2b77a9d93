#include "server/storage/log/layout.h"

#include <algorithm>

namespace metalog::wal {

const ShardLayout* Layout::known(ShardId shard) const {
  const auto found = finder_.lower_bound(shards_, shard);
  return found != shards_.end() && found->shard == shard ? &*found : nullptr;
}

ShardLayout& Layout::at(ShardId shard) { return finder_.enter(shards_, shard); }

Span Layout::span(ShardId shard) const {
  const ShardLayout* stored = known(shard);
  return stored != nullptr ? Span{stored->begin, stored->end()} : Span{};
}

Offset Layout::durable(ShardId shard) const {
  const ShardLayout* stored = known(shard);
  return stored != nullptr ? stored->durable : Offset();
}

const Portion* Layout::find(ShardId shard, Offset offset) const {
  const ShardLayout* stored = known(shard);
  if (stored == nullptr || offset < stored->begin || offset >= stored->end()) return nullptr;
  return &*std::ranges::upper_bound(stored->portions, offset, {}, &Portion::end);
}

bool Layout::is_live(const StoredBatch& batch, SegmentId segment) const {
  const Portion* portion = find(batch.shard, batch.end() - 1);
  if (portion == nullptr) portion = find(remnant_of(batch.shard), batch.end() - 1);
  return portion != nullptr && portion->segment == segment;
}

void Layout::add(const StoredBatch& batch, SegmentId segment) {
  if (batch.fresh) reset(batch.shard, batch.first);
  ShardLayout& stored = at(batch.shard);
  CHECK(batch.first == stored.end());
  if (stored.portions.empty() || stored.portions.back().segment != segment)
    stored.portions.push_back({segment});
  stored.portions.back().end = batch.end();
}

void Layout::mark_durable(ShardId shard, Offset end) {
  ShardLayout& stored = at(shard);
  CHECK(end <= stored.end());  // The writer disowns the batches that are dropped.
  stored.durable = std::max(stored.durable, end);
}

void Layout::truncate(ShardId shard, Offset end) {
  if (end >= span(shard).end) return;
  ShardLayout& stored = at(shard);
  if (end <= stored.begin) return reset(shard, end);
  const auto last = std::ranges::lower_bound(stored.portions, end, {}, &Portion::end);
  CHECK(last != stored.portions.end());
  last->end = end;
  changes_ += stored.portions.end() - (last + 1);
  stored.portions.erase(last + 1, stored.portions.end());
  stored.durable = std::min(stored.durable, end);
}

void Layout::reset(ShardId shard, Offset begin) {
  ShardLayout& stored = at(shard);
  changes_ += stored.portions.size() + (begin != stored.begin ? 1 : 0);
  resets_ += stored.portions.empty() ? 0 : 1;
  stored = {.shard = shard, .begin = begin, .durable = begin};
}

void Layout::release(ShardId shard, Offset begin) {
  const Span old = span(shard);
  begin = std::min(begin, old.end);
  if (begin <= old.begin) return;
  ShardLayout& stored = at(shard);
  const auto kept = std::ranges::upper_bound(stored.portions, begin, {}, &Portion::end);
  changes_ += kept - stored.portions.begin();
  stored.portions.erase(stored.portions.begin(), kept);
  stored.begin = begin;
  stored.durable = std::max(stored.durable, begin);
}

void Layout::replay(const StoredBatch& batch, SegmentId segment) {
  if (!batch.fresh) {
    const Span stored = span(batch.shard);
    truncate(batch.shard, std::max(batch.first, stored.begin));
    // The manifest may already show a later release or truncation, or an earlier segment may be lost.
    if (batch.first < stored.begin || batch.first > stored.end) return;
  }
  add(batch, segment);
  mark_durable(batch.shard, batch.end());
}

void Layout::lose(std::span<const SegmentId> segments, bool keeps_remnants) {
  const auto is_lost = [&](const Portion& portion) {
    return std::ranges::binary_search(segments, portion.segment);
  };
  for (const ShardLayout& stored : std::vector(shards_)) {
    const auto lost = std::ranges::find_if(stored.portions, is_lost);
    if (lost == stored.portions.end() || is_remnant(stored.shard)) continue;
    const Offset hole = lost == stored.portions.begin() ? stored.begin : (lost - 1)->end;
    truncate(stored.shard, hole);
    if (!keeps_remnants) continue;
    ShardLayout& remnant = at(remnant_of(stored.shard));
    std::erase_if(remnant.portions, [&](const Portion& portion) { return portion.end <= stored.end(); });
    remnant.portions.insert(remnant.portions.begin(), lost, stored.portions.end());
    remnant.begin = hole;
  }
  for (ShardLayout& stored : shards_) {
    if (!is_remnant(stored.shard)) continue;
    std::erase_if(stored.portions, is_lost);
    stored.durable = stored.end();
  }
}

void Layout::release_remnants(bool all) {
  for (size_t i = shards_.size(); i-- > 0 && is_remnant(shards_[i].shard);) {
    release(shards_[i].shard, all ? Offset::max() : durable(shards_[i].shard ^ kRemnantBit));
    if (shards_[i].portions.empty()) shards_.erase(shards_.begin() + static_cast<ptrdiff_t>(i));
  }
}

Layout Layout::durable_part() const {
  Layout part(shards_);
  for (const ShardLayout& stored : shards_) part.truncate(stored.shard, stored.durable);
  return part;
}

}  // namespace metalog::wal
