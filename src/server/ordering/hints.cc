#include "server/ordering/hints.h"

#include <algorithm>

#include "common/base/check.h"

namespace metalog {
namespace {

// Works in blocks with no early exit, which compilers turn into vector code. The newest come first, since
// a tag that is in use has most likely been written lately.
bool contains(const Fingerprint* begin, const Fingerprint* end, Fingerprint wanted) {
  constexpr ptrdiff_t kBlock = 128;
  for (; end - begin >= kBlock; end -= kBlock) {
    uint16_t found = 0;
#pragma GCC unroll 16
    for (ptrdiff_t i = -kBlock; i < 0; ++i) found |= end[i] == wanted ? 0xffff : 0;
    if (found != 0) return true;
  }
  return std::find(begin, end, wanted) != end;
}

template <class Items>
auto first_at_or_after(const Items& items, Offset from) {
  if (items.empty() || items.back().offset < from) return items.end();
  // Most questions are about the last few entries.
  constexpr ptrdiff_t kFew = 8;
  const bool recent = std::ssize(items) > kFew && items.end()[-kFew].offset < from;
  return std::partition_point(recent ? items.end() - kFew : items.begin(), items.end(),
                              [&](const auto& item) { return item.offset < from; });
}

// Returns the offset from which nothing is missing.
template <class Items>
Offset keep_newest(Items& items, size_t limit, Offset whole_from) {
  for (; items.size() > limit; items.pop_front()) whole_from = std::max(whole_from, items.front().offset + 1);
  return whole_from;
}

}  // namespace

void Hints::make_rings() {
  rings_.resize(state_.shard_count());
  for (; limits_.shards < rings_.size(); limits_.shards *= 2) {
    limits_.fingerprints /= 2;
    limits_.extras /= 2;
  }
  CHECK(limits_.fingerprints > 0);
}

void Hints::add(Bytes hint_batches) {
  if (rings_.empty()) make_rings();
  for (HintBatchView hint_batch; take_hint_batch(hint_batches, hint_batch);) {
    if (hint_batch.shard < rings_.size()) add(hint_batch);
  }
}

void Hints::add(const HintBatchView& hint_batch) {
  Span& newest = rings_[hint_batch.shard].newest;
  if (std::tie(hint_batch.epoch, hint_batch.first) < std::tie(newest.epoch, newest.end)) return;
  if (hint_batch.epoch != newest.epoch || hint_batch.first != newest.end) begin_span(hint_batch);
  newest.end += hint_batch.count;
  add_tags(hint_batch);
}

void Hints::begin_span(const HintBatchView& hint_batch) {
  Ring& ring = rings_[hint_batch.shard];
  const Offset first = hint_batch.first;
  ring.spans.push_back(std::exchange(ring.newest, {hint_batch.epoch, first, first}));
  // If a later epoch has an entry at this offset, the earlier ones ended at or below it.
  while (!ring.spans.empty() && ring.spans.back().begin >= first) ring.spans.pop_back();
  if (!ring.spans.empty()) ring.spans.back().end = std::min(ring.spans.back().end, first);
  ring.extras.erase(first_at_or_after(ring.extras, first), ring.extras.end());
  ring.tags_from = std::min(ring.tags_from, first);
  if (ring.spans.size() == limits_.spans) ring.spans.erase(ring.spans.begin());
}

void Hints::add_tags(const HintBatchView& hint_batch) {
  Ring& ring = rings_[hint_batch.shard];
  Offset& tags_from = rings_[hint_batch.shard].tags_from;
  const Offset end = hint_batch.first + hint_batch.count;
  const size_t size = limits_.fingerprints;
  ring.fingerprints.resize(size);
  Offset at = hint_batch.first;
  for (Bytes rest = hint_batch.fingerprints; !rest.empty();) {
    const size_t slot = at.value & (size - 1);
    const size_t count = std::min<size_t>(end - at, size - slot);
    std::memcpy(&ring.fingerprints[slot], rest.data(), count * sizeof(Fingerprint));
    rest.remove_prefix(count * sizeof(Fingerprint));
    at += count;
  }
  if (end.value > size) tags_from = std::max(tags_from, end - size);
  if (hint_batch.extras.empty()) return;

  Bytes extras = hint_batch.extras;
  for (ExtraTag extra; take(extras, extra);)
    ring.extras.push_back({hint_batch.first + extra.entry, extra.fingerprint});
  tags_from = keep_newest(ring.extras, limits_.extras, tags_from);
}

// Whether hints arrived for every entry of the ordered range, from the epoch that really wrote it.
bool Hints::covers(ShardId shard, Offset from, Offset to) const {
  const std::vector<Span>& spans = rings_[shard].spans;
  const ShardState& ordered = state_.shard(shard);
  for (size_t back = 0; back <= spans.size(); ++back) {
    const Span& span = back == 0 ? rings_[shard].newest : spans[spans.size() - back];
    if (span.begin >= to) continue;
    const Offset live_end =
        span.epoch == ordered.epoch ? span.end : std::min(span.end, ordered.end_of(span.epoch));
    if (live_end < to) return false;
    if (span.begin <= from) return true;
    to = span.begin;
  }
  return false;
}

bool Hints::has_tags(ShardId shard, Offset from, Offset to) const {
  CHECK(to <= state_.shard(shard).ordered.length);  // Hints for later offsets may be of entries that die.
  return shard < rings_.size() && from >= rings_[shard].tags_from && covers(shard, from, to);
}

bool Hints::list_tags(ShardId shard, Offset from, Offset to, std::vector<Fingerprint>& out) const {
  out.clear();
  if (from >= to) return true;
  if (!has_tags(shard, from, to)) return false;
  const Ring& ring = rings_[shard];
  for (Offset at = from; at < to; ++at)
    out.push_back(ring.fingerprints[at.value & (limits_.fingerprints - 1)]);
  std::for_each(first_at_or_after(ring.extras, from), first_at_or_after(ring.extras, to),
                [&](const Extra& extra) { out.push_back(extra.fingerprint); });
  return true;
}

bool Hints::may_have_tag(ShardId shard, Offset from, Offset to, Fingerprint fingerprint) const {
  if (from >= to) return false;
  if (!has_tags(shard, from, to)) return true;
  const Ring& ring = rings_[shard];
  const size_t size = limits_.fingerprints;
  for (Offset end = to; end > from;) {
    const size_t end_slot = ((end.value - 1) & (size - 1)) + 1;
    const size_t count = std::min<size_t>(end - from, end_slot);
    const Fingerprint* last = ring.fingerprints.data() + end_slot;
    if (contains(last - count, last, fingerprint)) return true;
    end = end - count;
  }
  for (auto extra = first_at_or_after(ring.extras, from); extra != ring.extras.end() && extra->offset < to;
       ++extra) {
    if (extra->fingerprint == fingerprint) return true;
  }
  return false;
}

}  // namespace metalog
