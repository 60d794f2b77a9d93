#include "engine/full_index.h"

#include <bit>

namespace metalog::engine {
namespace {

constexpr size_t kMaxAnswerBytes = 64 * kKiB;
constexpr size_t kTypicalItemBytes = 256;

}  // namespace

FullIndex::FullIndex(const State& state, size_t cache_bytes)
    : state_(state),
      tags_(1 << 16),
      postings_(1),
      cached_(std::bit_floor(cache_bytes / kTypicalItemBytes)),
      ring_bytes_(cache_bytes * 3 / 4),
      ring_(std::make_unique_for_overwrite<char[]>(ring_bytes_)) {
  advise_huge_pages(ring_.get(), ring_bytes_);
}

void FullIndex::add_hints(Bytes stretches) {
  shards_.resize(state_.shard_count());
  for (StretchView stretch; take_stretch(stretches, stretch);) {
    if (stretch.shard >= shards_.size() || shards_[stretch.shard].broken) continue;
    shards_[stretch.shard].pending.push_back(
        {stretch.epoch, stretch.first, stretch.count, std::string(stretch.keys)});
    for (TagMention mention; take(stretch.keys, mention);) prefetch({.low = mention.key});
    advance(stretch.shard);
  }
}

void FullIndex::advance(ShardId id) {
  if (id >= shards_.size()) return;
  Shard& shard = shards_[id];
  const ShardState& ordered = state_.shard(id);
  while (!shard.pending.empty()) {
    const Pending& next = shard.pending.front();
    const Verdict verdict = ordered.judge({next.epoch, next.first + next.count});
    if (verdict == Verdict::kPending) return;
    if (verdict == Verdict::kOrdered) {
      shard.broken = next.first != shard.indexed || !index(ordered, next.keys);
      if (shard.broken) return shard.pending.clear();
      shard.indexed += next.count;
    }
    shard.pending.pop_front();
  }
}

bool FullIndex::index(const ShardState& shard, Bytes keys) {
  const Run* run = nullptr;
  for (TagMention mention; take(keys, mention);) {
    Tag& tag = insert(mention.key);
    if (mention.record == Ordinal::max()) {
      tag.linked = true;
      continue;
    }
    if (run == nullptr) run = shard.run_of(mention.record);  // A cut orders whole batches.
    if (run == nullptr) return false;
    postings_.push_back({run->first_seq + (mention.record - run->first), tag.newest});
    tag.newest = static_cast<uint32_t>(postings_.size() - 1);
  }
  return true;
}

FullIndex::Tag& FullIndex::slot_of(uint64_t key) {
  size_t place = place_of(key);
  while (tags_[place].key != key && tags_[place].key != 0) place = (place + 1) & (tags_.size() - 1);
  return tags_[place];
}

FullIndex::Tag& FullIndex::insert(uint64_t key) {
  if (2 * tag_count_ > tags_.size()) {
    for (const Tag& tag : std::exchange(tags_, std::vector<Tag>(2 * tags_.size()))) {
      if (tag.key != 0) slot_of(tag.key) = tag;
    }
  }
  Tag& tag = slot_of(key);
  tag_count_ += std::exchange(tag.key, key) == 0 ? 1 : 0;
  return tag;
}

char* FullIndex::allocate(SeqNum seq, size_t size_bytes) {
  const size_t left = ring_bytes_ - written_bytes_ % ring_bytes_;
  if (size_bytes > left) written_bytes_ += left;
  cached_[seq.value & (cached_.size() - 1)] = {seq, written_bytes_, static_cast<uint32_t>(size_bytes)};
  return ring_.get() + std::exchange(written_bytes_, written_bytes_ + size_bytes) % ring_bytes_;
}

Bytes FullIndex::cached(SeqNum seq) const {
  const Cached& item = cached_[seq.value & (cached_.size() - 1)];
  if (item.seq != seq || written_bytes_ - item.position > ring_bytes_) return {};
  return {ring_.get() + item.position % ring_bytes_, item.size_bytes};
}

void FullIndex::keep(SeqNum seq, uint64_t time_ms, Bytes records) {
  RecordView record;
  if (Bytes rest = records; !take_record(rest, record) || !rest.empty()) return;
  if (records.size() > kMaxAnswerBytes) return;
  char* at = allocate(seq, kItemHeaderBytes + records.size());
  store(at, seq.value);
  store(at + sizeof(seq.value), time_ms);
  records.copy(at + kItemHeaderBytes, records.size());
}

void FullIndex::keep_items(Bytes items) {
  const char* begin = items.data();
  for (Item item; take_item(items, item); begin = items.data()) {
    const Bytes bytes(begin, items.data() - begin);
    if (bytes.size() > kMaxAnswerBytes || !cached(item.seq).empty()) continue;
    bytes.copy(allocate(item.seq, bytes.size()), bytes.size());
  }
}

bool FullIndex::knows(const TagKey& tag) {
  const ShardId home = state_.home_of(tag);
  return home < shards_.size() && shards_[home].indexed == state_.shard(home).ordered.length &&
         !slot_of(tag.low).linked;
}

bool FullIndex::has(const TagKey& tag, const Query& query) {
  wanted_.clear();
  more_ = false;
  size_t size_bytes = 0;
  for (uint32_t at = slot_of(tag.low).newest; postings_[at].seq > query.after; at = postings_[at].older) {
    if (wanted_.size() == query.limit) {
      more_ = true;
      return query.backward;
    }
    const Bytes item = cached(postings_[at].seq);
    size_bytes += item.size();
    if (item.empty() || postings_[at].seq < state_.trims().before || size_bytes > kMaxAnswerBytes)
      return false;
    wanted_.push_back(item);
  }
  return true;
}

Excerpt FullIndex::select(const Query& query) {
  if (wanted_.empty()) return {};
  if (!query.backward) std::ranges::reverse(wanted_);
  const SeqNum last(load<uint64_t>(wanted_.back().data()));
  if (wanted_.size() == 1) return {wanted_[0], last, more_};
  selected_.clear();
  for (const Bytes item : wanted_) selected_.append(item);
  return {selected_.view(), last, more_};
}

}  // namespace metalog::engine
