// The newest records of the tags that this engine has lately read, in fixed memory. It is only a cache: a
// tag takes the place of any other with the same hash, and records are overwritten oldest first.
#pragma once

#include <cstdlib>
#include <memory>
#include <optional>
#include <utility>

#include "common/wire/tag.h"
#include "server/engine/query.h"

namespace metalog::engine {

// How far an answer about a tag is known to stay true.
struct Validity {
  // It holds at this snapshot,
  SeqNum through;
  // and, unless a link is open, at any later one whose entries of the tag's shard lie below this.
  Offset clear;
  bool open_links = false;
};

// Part of a tag's history, ready to be a page.
struct Excerpt {
  Bytes items;
  SeqNum last;  // The last item's.
  bool more = false;
};

class TagCache {
 public:
  struct alignas(64) Entry {
    TagKey tag;
    Validity validity;
    SeqNum floor;  // The items are all the tag's records above this.
    uint64_t position = 0;
    uint32_t size_bytes = 0;
  };

  explicit TagCache(size_t memory_bytes);

  void prefetch_entry(const TagKey& tag) { prefetch_memory(&place_of(tag), sizeof(Entry)); }
  void prefetch_items(const TagKey& tag);
  Entry* find(const TagKey& tag);
  // A guess at whether `select` would answer, which doesn't touch the items.
  static bool likely_has(const Entry& entry, const Query& query) {
    return query.after >= entry.floor ||
           (query.backward && query.limit == 1 && entry.size_bytes > 0 && !query.upto);
  }
  // The query's answer, if the entry has all of it. The items are valid until the next call.
  std::optional<Excerpt> select(const Entry& entry, const Query& query, SeqNum trimmed_before);
  // Takes in a replica's answer to the query, which must not be limited by `upto`.
  // True if it has kept the whole answer.
  bool learn(const TagKey& tag, const Query& query, const Excerpt& answer, const Validity& validity);
  // An erased record may be under any tag, so a new erasure makes all records count as overwritten.
  void follow_erasures(uint64_t count) {
    if (std::exchange(erasures_, count) != count) written_bytes_ += ring_bytes_;
  }

 private:
  struct Free {
    void operator()(void* memory) const { std::free(memory); }  // NOLINT(*-no-malloc)
  };

  Entry& place_of(const TagKey& tag) { return entries_[tag.high & mask_]; }
  char* allocate(Entry& entry, size_t size_bytes);

  size_t mask_;
  size_t ring_bytes_;
  std::unique_ptr<void, Free> memory_;
  Entry* entries_;
  char* ring_;
  uint64_t written_bytes_ = 0;
  uint64_t erasures_ = 0;
  Buffer selected_;
};

}  // namespace metalog::engine
