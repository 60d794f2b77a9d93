#include "server/storage/index/memory/recent.h"

#include <boost/range/adaptor/reversed.hpp>

namespace metalog::tag_index {
namespace {

constexpr size_t kLeastGenerationPostings = 4;
constexpr size_t kMostGenerationPostings = 1 << 23;
// So 1.75 to 2.75 generations are in memory, which outlasts most workflows.
constexpr uint64_t kQuartersKept = 7;
// With more, the buckets' lists would grow long.
constexpr size_t kMostFurtherGenerations = 7;
constexpr uint64_t kMostUnwrittenGenerations = 3;
constexpr size_t kChunksPerGeneration = 8;
constexpr size_t kLeastChunkNodes = 16;

}  // namespace

Recent::Recent(Disk& disk, size_t generation_postings)
    : generation_postings_(
          std::clamp(generation_postings, kLeastGenerationPostings, kMostGenerationPostings)),
      ring_(disk, std::max(std::bit_ceil(generation_postings_) / kChunksPerGeneration, kLeastChunkNodes)),
      chains_(ring_, generations_, generation_postings_) {}

bool Recent::add(Space space, const TagKey& tag, const Posting& posting) {
  // No record has such a number, but a peer's bytes may say so.
  if (posting.seq == SeqNum() || posting.seq.value >= Node::kPendingBit) return false;
  chains_.push(space, tag, posting);
  ++ordered_count_;
  return true;
}

void Recent::add_pending(RecentShard& shard, const TagKey& tag, const PendingPosting& posting) {
  CHECK(shard.pending.empty() || ring_[shard.pending.back()].offset() <= posting.offset);
  const SeqNum offset(Node::kPendingBit | posting.offset.value);
  const Location location{posting.location.position, posting.location.size_bytes};
  shard.pending.push_back(chains_.push(
      shard.space, tag, {offset, posting.ordinal.value, location, posting.id_hash, posting.id_check}));
  ++pending_count_;
}

void Recent::place_pending(RecentShard& shard, Offset from, uint64_t position) {
  for (const Number number : boost::adaptors::reverse(shard.pending)) {
    Node& node = ring_[number];
    if (node.offset() < from) return;
    node.position += position;
  }
}

// The nodes stay in their chains, since others may have come on top of them.
void Recent::drop_pending(RecentShard& shard, Offset from) {
  for (; !shard.pending.empty() && ring_[shard.pending.back()].offset() >= from; shard.pending.pop_back()) {
    CHECK(shard.pending.back() >= frozen_);
    ring_[shard.pending.back()].seq = {};
    --pending_count_;
  }
}

void Recent::order_pending(RecentShard& shard, Offset end, const SeqRange& seq_range,
                           std::vector<TaggedPosting>& ordered) {
  ordered.clear();
  for (; !shard.pending.empty(); shard.pending.pop_front()) {
    Node& node = ring_[shard.pending.front()];
    CHECK(node.is_pending() && shard.pending.front() >= frozen_);
    if (node.offset() >= end) break;
    node.seq = seq_range.seq_of(Ordinal(node.time_ms));
    node.time_ms = seq_range.time_ms;
    CHECK(node.is_ordered());
    TaggedPosting& added = ordered.emplace_back();
    added.tag = node.tag;
    node.copy_to(added.posting);
  }
  pending_count_ -= ordered.size();
  ordered_count_ += ordered.size();
}

Offset Recent::first_pending(const RecentShard& shard, const TagKey& tag) {
  if (shard.pending.empty()) return Offset::max();
  const Number last = newest(shard.space, tag);
  Number first = 0;
  size_t steps = 0;
  for (Number at = last; at >= shard.pending.front(); at = ring_.previous(at)) {
    // Behind a stall, a hot tag has thousands.
    if (++steps > longest_walk(ring_[last])) {
      first = listing_of(last).oldest_pending();
      break;
    }
    if (ring_[at].is_pending()) first = at;
  }
  return first != 0 ? ring_[first].offset() : Offset::max();
}

bool Recent::has_pending_from(const RecentShard& shard, const TagKey& tag, Offset from) {
  if (shard.pending.empty()) return false;
  for (Number at = newest(shard.space, tag); at >= shard.pending.front(); at = ring_.previous(at)) {
    if (ring_[at].is_pending()) return ring_[at].offset() >= from;
  }
  return false;
}

void Recent::find_pending(Space space, const TagKey& tag, uint32_t id_hash,
                          std::vector<PendingPosting>& found) {
  chains_.catch_up();
  chains_.for_each_with_id(space, tag, id_hash, [&](Number at) {
    if (ring_[at].is_pending()) found.push_back(ring_[at].pending());
  });
}

void Recent::collect(Number newest, const PostingRange& range, std::vector<Posting>& found) {
  const size_t before = found.size();
  if (newest == 0 || walk(newest, range, found)) return;
  found.resize(before);
  listing_of(newest).collect(ring_, range, found);
}

bool Recent::walk(Number newest, const PostingRange& range, std::vector<Posting>& found) const {
  const bool sorted = !ring_[newest].unsorted;
  if (!sorted && ring_[newest].listed) return false;
  const size_t before = found.size();
  size_t steps = longest_walk(ring_[newest]);
  for (Number at = newest; at != 0; at = ring_.previous(at)) {
    if (steps-- == 0) return false;
    const Node& node = ring_[at];
    if (!node.is_ordered()) continue;
    // A record that names a tag twice has two equal postings in a row.
    const bool repeats = sorted && found.size() > before && found.back().seq == node.seq;
    if (node.seq > range.after && node.seq <= range.upto && !repeats) ring_.copy(at, found.emplace_back());
    if (sorted && (node.seq <= range.after || (range.backward && found.size() - before == range.limit)))
      break;
  }
  const auto reverse = [&] { std::reverse(found.begin() + static_cast<ptrdiff_t>(before), found.end()); };
  if (!sorted || !range.backward) reverse();
  if (!sorted) sort_by_seq(found, before);
  if (!sorted && range.backward) reverse();
  if (found.size() - before > range.limit) found.resize(before + range.limit);
  return true;
}

const Listing& Recent::listing_of(Number newest) {
  Node& node = ring_[newest];
  node.listed = 1;
  Listing& listing = listings_[{node.space, node.tag}];
  listing.catch_up(ring_, newest);
  return listing;
}

void Recent::collect_id(Number newest, uint32_t id_hash, std::vector<Posting>& found) const {
  if (newest == 0) return;
  chains_.for_each_with_id(ring_[newest].space, ring_[newest].tag, id_hash, [&](Number at) {
    if (ring_[at].is_ordered()) found.push_back(ring_.posting(at));
  });
}

bool Recent::wants_checkpoint() const {
  return ring_.end() - generations_.begin_of(generations_.newest()) - pending_count_ >= generation_postings_;
}

bool Recent::congested() const {
  return unwritten_postings() > kMostUnwrittenGenerations * generation_postings_;
}

// The pending postings move past the checkpoint's end, as if they were rolled back and came again.
Slice Recent::freeze(std::span<RecentShard* const> shards) {
  CHECK(written_ == frozen_);  // One checkpoint runs at a time.
  chains_.catch_up();
  const Number end = ring_.end();
  const uint64_t generation = generations_.newest();
  if (wants_checkpoint()) generations_.open(end);
  for (RecentShard* shard : shards) {
    for (Number& number : shard->pending) {
      Node& old = ring_[number];
      number = chains_.push(old.space, old.tag, ring_.posting(number));
      old.seq = {};
    }
  }
  CHECK(ring_.end() - end == pending_count_);
  ordered_when_frozen_ = ordered_count_;
  return {ring_, std::exchange(frozen_, end), end, generation};
}

void Recent::mark_written() {
  written_ = frozen_;
  ordered_when_written_ = ordered_when_frozen_;
}

void Recent::keep_more(size_t postings) {
  more_postings_ = std::min(postings, kMostFurtherGenerations * generation_postings_);
}

void Recent::poll() {
  while (generations_.oldest() < generations_.newest()) {
    const Number next = generations_.begin_of(generations_.oldest() + 1);
    if (next > written_ ||
        4 * (ring_.end() - next) < kQuartersKept * generation_postings_ + 4 * more_postings_)
      break;
    generations_.drop_oldest();
    ring_.drop_before(next);
    erase_if(listings_, [&](auto& listed) { return !listed.second.drop_before(next); });
  }
  ring_.poll();
}

}  // namespace metalog::tag_index
