#include "server/engine/tag_cache.h"

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <cstring>

#include "common/base/check.h"

namespace metalog::engine {
namespace {

constexpr size_t kMaxItems = 4;
// A tag's newest record is kept up to the first size, and older ones while all fit the second.
constexpr size_t kMaxRecordBytes = 16 * kKiB;
constexpr size_t kMaxHistoryBytes = kKiB;
constexpr size_t kWriteAheadBytes = 2 * kKiB;
constexpr size_t kMinMemoryBytes = 4 * kMaxRecordBytes;
// A tag is read again within its step, or seldom on this engine. More memory only brings more cache misses.
constexpr size_t kMaxMemoryBytes = 8 * kMiB;

struct RecordBytes {
  SeqNum seq;
  Bytes bytes;
};

bool take_record_bytes(Bytes& items, RecordBytes& record) {
  const char* begin = items.data();
  Item item;
  if (!take_item(items, item)) return false;
  record = {item.seq, Bytes(begin, items.data() - begin)};
  return true;
}

// Newest first. One more than are kept, since the next one down marks the floor.
using Newest = boost::container::static_vector<RecordBytes, kMaxItems + 1>;

Newest newest_of(Bytes items, bool backward) {
  Newest newest;
  for (RecordBytes record; take_record_bytes(items, record);) {
    if (newest.size() == Newest::static_capacity) {
      if (backward) break;
      newest.pop_back();
    }
    newest.insert(backward ? newest.end() : newest.begin(), record);
  }
  return newest;
}

}  // namespace

TagCache::TagCache(size_t memory_bytes) {
  size_t total = std::clamp(memory_bytes, kMinMemoryBytes, kMaxMemoryBytes);
  mask_ = std::bit_floor(total / 4 / sizeof(Entry)) - 1;
  const size_t table_bytes = (mask_ + 1) * sizeof(Entry);
  ring_bytes_ = total - table_bytes - alignof(Entry);
  memory_.reset(std::malloc(total));  // NOLINT(*-no-malloc)
  void* aligned = memory_.get();
  CHECK(aligned != nullptr);
  advise_huge_pages(aligned, total);
  // The first touch of a huge page takes milliseconds, so it must not happen in a turn.
  explicit_bzero(aligned, total);
  entries_ = static_cast<Entry*>(std::align(alignof(Entry), table_bytes, aligned, total));
  ring_ = static_cast<char*>(aligned) + table_bytes;
}

TagCache::Entry* TagCache::find(const TagKey& tag) {
  Entry& entry = place_of(tag);
  const bool overwritten = entry.size_bytes > 0 && written_bytes_ - entry.position > ring_bytes_;
  return entry.tag == tag && !overwritten ? &entry : nullptr;
}

void TagCache::prefetch_items(const TagKey& tag) {
  if (const Entry* entry = find(tag)) {
    prefetch_memory(ring_ + entry->position % ring_bytes_,
                    std::min<size_t>(entry->size_bytes, kMaxHistoryBytes));
  }
}

std::optional<Excerpt> TagCache::select(const Entry& entry, const Query& query, SeqNum trimmed_before) {
  const bool whole = query.after >= entry.floor;
  if (!whole && !query.backward) return std::nullopt;

  Newest wanted;
  Bytes items(ring_ + entry.position % ring_bytes_, entry.size_bytes);
  for (RecordBytes record; take_record_bytes(items, record);) {
    if (record.seq > query.after && record.seq <= query.upto.value_or(SeqNum::max()))
      wanted.push_back(record);
  }
  if (!whole && wanted.size() < query.limit) return std::nullopt;
  if (!query.backward) std::ranges::reverse(wanted);

  Excerpt excerpt{.more = wanted.size() > query.limit || !whole};
  wanted.resize(std::min<size_t>(wanted.size(), query.limit));
  selected_.clear();
  for (const RecordBytes& record : wanted) {
    if (record.seq < trimmed_before) return std::nullopt;  // Only a replica knows whether it is forgotten.
    if (wanted.size() > 1) selected_.append(record.bytes);
    excerpt.last = record.seq;
  }
  excerpt.items = wanted.size() == 1 ? wanted[0].bytes : selected_.view();
  return excerpt;
}

char* TagCache::allocate(Entry& entry, size_t size_bytes) {
  CHECK(size_bytes <= ring_bytes_);
  const size_t left = ring_bytes_ - written_bytes_ % ring_bytes_;
  if (size_bytes > left) written_bytes_ += left;
  entry.position = std::exchange(written_bytes_, written_bytes_ + size_bytes);
  entry.size_bytes = static_cast<uint32_t>(size_bytes);
  prefetch_memory(ring_ + (entry.position + kWriteAheadBytes) % ring_bytes_,
                  std::min(size_bytes, kWriteAheadBytes));
  return ring_ + entry.position % ring_bytes_;
}

bool TagCache::learn(const TagKey& tag, const Query& query, const Excerpt& answer, const Validity& validity) {
  // A replica that is behind `after` can't say what lies between.
  if ((answer.more && !query.backward) || validity.through < query.after) return false;
  Entry* known = find(tag);
  if (known != nullptr && known->validity.through > validity.through) return false;
  if (known != nullptr && answer.items.empty() && known->floor <= query.after &&
      known->validity.through >= query.after) {
    known->validity = validity;
    return true;
  }

  // Going backward, a full page says nothing of what lies below it, not even that nothing is trimmed there.
  const Newest newest = newest_of(answer.items, query.backward);
  const bool stopped_short = query.backward && (answer.more || newest.size() >= query.limit);
  SeqNum floor = stopped_short ? answer.last - 1 : query.after;
  size_t count = 0;
  size_t size_bytes = 0;
  for (const RecordBytes& record : newest) {
    if (count == kMaxItems ||
        size_bytes + record.bytes.size() > (count == 0 ? kMaxRecordBytes : kMaxHistoryBytes)) {
      floor = record.seq;
      break;
    }
    size_bytes += record.bytes.size();
    ++count;
  }

  Entry& entry = place_of(tag) = {tag, validity, floor};
  char* to = allocate(entry, size_bytes);
  for (size_t i = 0; i < count; ++i) to += newest[i].bytes.copy(to, newest[i].bytes.size());
  return size_bytes == answer.items.size();
}

}  // namespace metalog::engine
