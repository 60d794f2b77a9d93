// The postings of one stretch of time, in memory. A table has a fixed size, so it never pauses to grow.
// Postings are only appended, so a job may read the older ones while the loop adds more.
#pragma once

#include <array>
#include <vector>

#include "server/storage/index/filter.h"
#include "server/storage/index/lazy_array.h"
#include "server/storage/index/order.h"

namespace metalog::tag_index {

class Table {
 public:
  // A few postings of one tag, linked from the highest sequence number down.
  struct Chain {
    SeqNum last;
    uint32_t head = 0;
    uint32_t length = 0;
  };

  struct alignas(64) Entry {
    TagKey tag;
    Chain newest;
    Space space;
    uint32_t ids_may_repeat : 1;     // The filter held a posting's ID before it was added.
    uint32_t older : 30;             // Names the tag's other chains, if it has any.
    mutable uint32_t born_here : 1;  // No older table or file has the tag. Set by whoever finds that out.
    std::array<uint64_t, 3> ids;     // A filter of request IDs, while the tag has one chain.
  };

  // It takes an eighth more than `postings`, so that a checkpoint can usually close it before it is full.
  explicit Table(size_t postings);

  // For a table that isn't prepared. Slots are used at random, so its first batch would fault them all in.
  void touch_slots() { slots_.populate(); }
  // Empties it and touches the memory that it will need. That takes milliseconds, so it is for a job.
  void prepare(uint32_t expected_tags);

  bool full() const { return size_ == capacity_ || tags_ == tag_capacity_; }
  // Whether it holds this many quarters of what it is meant for.
  bool filled_to(uint32_t quarters) const { return 4 * std::max(size_, 2 * tags_) >= quarters * target_; }
  void add(Space space, const TagKey& tag, const Posting& posting);

  const Entry* find(Space space, const TagKey& tag) const {
    const uint32_t slot = slots_[slot_of(space, tag)];
    return slot == 0 ? nullptr : &entries_[slot & kNumberMask];
  }
  void prefetch_slot(Space space, const TagKey& tag) const {
    prefetch_memory(&slots_[hash_of(space, tag) & slot_mask_]);
  }
  void prefetch_entry(Space space, const TagKey& tag) const {
    const uint64_t hash = hash_of(space, tag);
    prefetch_memory(&entries_[slots_[next_candidate(hash, hash)] & kNumberMask]);
  }
  void prefetch_id(const Entry& entry, uint32_t id_hash) const {
    if (entry.older != 0) prefetch_memory(&id_slots_[hash_of_id(entry, id_hash) & id_mask_]);
  }
  // These append to `found`: the first in the range's order, the second in any.
  void collect(const Entry& entry, const PostingRange& range, std::vector<Posting>& found) const;
  void collect_id(const Entry& entry, uint32_t id_hash, std::vector<Posting>& found) const;
  // The next lower posting in the same chain, or zero.
  uint32_t previous(uint32_t number) const { return nodes_[number].previous; }
  SeqNum max_seq() const { return max_seq_; }

  // Postings and tags are numbered from 1 as they come. A job may read those that were there when it
  // began, and of an entry only `tag` and `space`.
  uint32_t size() const { return size_; }
  uint32_t tags() const { return tags_; }
  Posting posting(uint32_t number) const {
    const Node& node = nodes_[number];
    return {node.seq, node.time_ms, {node.position, node.size_bytes}, node.id_hash};
  }
  void prefetch_posting(uint32_t number) const {
    prefetch_memory(&nodes_[number]);
    prefetch_memory(&nodes_[number].previous);  // It may lie in the next line.
  }
  uint32_t tag_of(uint32_t number) const { return nodes_[number].tag; }
  const Entry& entry(uint32_t tag_number) const { return entries_[tag_number]; }

 private:
  struct Node {
    SeqNum seq;
    uint64_t time_ms;
    uint64_t position;
    uint32_t size_bytes;
    uint32_t id_hash;
    uint32_t tag;
    uint32_t previous;
  };

  // A slot holds the number of an entry or a node, below the top 8 bits of its hash.
  static constexpr uint32_t kNumberMask = (1U << 24) - 1;
  static uint32_t check_bits(uint64_t hash) { return static_cast<uint32_t>(hash >> 32) & ~kNumberMask; }
  static uint64_t hash_of(Space space, const TagKey& tag) { return mix(tag.high + space, tag.low); }
  static uint64_t hash_of_id(const Entry& entry, uint32_t id_hash) {
    return request_hash(entry.tag.high + entry.space, id_hash);
  }

  // The first slot from `at` on that is free or has the hash's check bits.
  size_t next_candidate(uint64_t hash, size_t at) const {
    for (at &= slot_mask_; slots_[at] != 0 && (slots_[at] & ~kNumberMask) != check_bits(hash);)
      at = (at + 1) & slot_mask_;
    return at;
  }
  // The tag's slot, or the free one where it belongs.
  size_t slot_of(Space space, const TagKey& tag) const {
    const uint64_t hash = hash_of(space, tag);
    for (size_t at = next_candidate(hash, hash);; at = next_candidate(hash, at + 1)) {
      const Entry& entry = entries_[slots_[at] & kNumberMask];
      if (slots_[at] == 0 || (entry.tag == tag && entry.space == space)) return at;
    }
  }
  uint32_t enter(Space space, const TagKey& tag);
  void link_last(Entry& entry, uint32_t number);
  void link_late(Entry& entry, uint32_t number);
  std::vector<Chain>& older_chains(Entry& entry);
  size_t chain_reaching(const Entry& entry, SeqNum seq) const;
  void note_id(Entry& entry, uint32_t number);
  void walk(const Chain& chain, const PostingRange& range, size_t stop_at, std::vector<Posting>& found) const;

  const uint32_t target_;
  const uint32_t capacity_;
  const uint32_t tag_capacity_;
  const size_t slot_mask_;
  const size_t id_mask_;
  LazyArray<Node> nodes_;
  LazyArray<Entry> entries_;
  LazyArray<uint32_t> slots_;
  LazyArray<uint32_t> id_slots_;           // The request IDs of the tags with several chains.
  std::vector<std::vector<Chain>> older_;  // Each rising. The first is empty, for tags with one chain.
  uint32_t size_ = 0;
  uint32_t tags_ = 0;
  SeqNum max_seq_;
};

}  // namespace metalog::tag_index
