// The older records of one replica's pages. Each chunk is loaded and cached by itself, so a page of any
// length takes only the memory of the part that is being read. A chunk that it hands out has no erased
// record.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "server/storage/pages/page_memory.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

// A stored chunk goes by its address alone, and a gap by its range.
struct ChunkName {
  bool operator==(const ChunkName&) const = default;
  friend size_t hash_value(const ChunkName& name) {
    return name.address.check ^ name.tag.high ^ name.last.value;
  }

  PageAddress address;
  TagKey tag;
  SeqNum after;
  SeqNum last;
};

// Its page has only records, and may have some below the chunk's range.
struct CachedChunk : CachedPage {
  CachedChunk(Shelf& owner, const ChunkName& chunk_name) : CachedPage(owner, 0), name(chunk_name) {
    is_chunk = true;
  }

  const ChunkName name;
  bool is_lost = false;
};

// The calls take a head that has been vetted in this turn.
class Chunks {
 public:
  Chunks(Context& context, Shelf& shelf) : context_(context), shelf_(shelf) {}
  Chunks(const Chunks&) = delete;
  Chunks& operator=(const Chunks&) = delete;
  ~Chunks();

  // If not, the record stays in the log, where it takes only a read or two.
  bool fits(Bytes record) const;
  size_t most_for_a_page() const;

  // Null if it isn't in memory. It may be loading. One that has been lost becomes a gap.
  CachedChunk* find(CachedPage& head, size_t index);
  // The same, but it starts to load a stored one.
  CachedChunk* open(CachedPage& head, size_t index);
  // Whether the load that `open` has last given for this head is still under way.
  bool is_awaited(const CachedPage& head) const;

  // Moves the head's oldest `count` records to chunks.
  void move_out(CachedPage& head, size_t count);
  // The same, if these chunks have them already.
  void replace_oldest(CachedPage& head, size_t count, std::span<const PageChunk> chunks);
  // Takes all the tag's records in (after, upto], which is a part of the gap at `index`. They rise.
  void mend(CachedPage& head, size_t index, SeqNum after, SeqNum upto, Bytes items);

  // Of the chunks in [begin, end), which are in memory, writes the small ones together.
  void join(CachedPage& head, size_t begin, size_t end);
  // These are false while they wait for loads. The first keeps the list in a head short.
  bool join_newest(CachedPage& head);
  // Writes again all that are in files up to this one.
  bool rewrite_upto(CachedPage& head, uint32_t file);

  // Only from memory.
  void forget(CachedChunk& chunk);
  void forget(const CachedPage& head, size_t begin, size_t end);
  void on_purge();
  // Vets a few. False if more remain.
  bool vet_some(size_t most);

 private:
  using List = boost::container::small_vector<PageChunk, 4>;
  enum class Outcome : uint8_t { kDone, kWaits, kRefused };

  size_t most_bytes() const;
  CachedChunk* peek(const ChunkName& name) const;
  CachedChunk& add_entry(const ChunkName& name);
  void on_read(CachedChunk& chunk, Bytes content);
  // Makes chunks of these records, and adds them to the list. Those that it doesn't store become gaps.
  void stow(const TagKey& tag, SeqNum after, Bytes items, bool stores, bool keeps, List& list);
  void keep(const TagKey& tag, SeqNum after, const PageChunk& chunk, Bytes items);
  // Where the run of at least `least` chunks begins that ends at `end` and is worth joining. Otherwise `end`.
  size_t joinable_from(const Page& page, size_t begin, size_t end, size_t least) const;
  // Writes these stored chunks as one. If one of them is lost, it only makes that a gap.
  Outcome rewrite(CachedPage& head, size_t begin, size_t end, bool keeps);

  Context& context_;
  Shelf& shelf_;
  PageMemory& memory_ = context_.page_memory;
  boost::unordered_flat_map<ChunkName, std::unique_ptr<CachedChunk>> cached_;
  std::vector<ChunkName> unvetted_;  // Since the last purge.
  uint64_t tickets_ = 0;
  const std::shared_ptr<Chunks*> self_ = std::make_shared<Chunks*>(this);  // Reads may outlast it.
};

}  // namespace metalog::storage
