// Finds the ring's nodes by tag, and by request ID. A tag's newest node stands for it in a bucket's list, and
// begins the *chain* of all its nodes, which runs back in the order in which they came.
//
// Every step is a cache miss, so work is saved up and done a step at a time for many: the linking of new
// nodes, and the prefetches for lookups that have been announced. Prefetches stand in tight loops. One that
// misses the TLB holds up the processor as a load does, so they overlap only with their close neighbours.
#pragma once

#include <array>

#include "server/storage/index/files/filter.h"
#include "server/storage/index/memory/buckets.h"
#include "server/storage/index/memory/generations.h"

namespace metalog::tag_index {

// No lookup walks further along a chain. An unsorted one must be walked to its end every time, and a tag that
// has needed more gets only a glance.
inline size_t longest_walk(const Node& newest) {
  if (newest.listed) return 3;
  return newest.unsorted ? 8 : 64;
}

class Chains {
 public:
  Chains(Ring& ring, const Generations& generations, size_t generation_postings);

  // Adds a node to the ring, and returns its number. A pending one's `posting` is as in Node.
  Number push(Space space, const TagKey& tag, const Posting& posting) {
    Node& node = ring_.push(space, tag);
    node.seq = posting.seq;
    node.time_ms = posting.time_ms;
    node.position = posting.location.position;
    node.size_bytes = posting.location.size_bytes;
    node.id_hash = posting.id_hash;
    ring_.id_check(ring_.end() - 1) = posting.id_check;
    node.was_pending = posting.seq.value >= Node::kPendingBit;
    if (ring_.end() - linked_ >= kLinkedAtOnce) link_new();
    return ring_.end() - 1;
  }

  // As Index::prefetch and Index::on_upcoming.
  void announce(Space space, const TagKey& tag, uint32_t id_hash, const PostingRange& range);
  void on_upcoming(Index::Upcoming upcoming) { upcoming_ = std::move(upcoming); }

  // The calls below see only the nodes that were pushed before this one.
  void catch_up() {
    if (linked_ < ring_.end()) link_new();
    if (!announced_.empty()) prefetch_announced();
  }
  // Zero if the tag has none from this number on.
  Number newest(Space space, const TagKey& tag, Number from = 1) const {
    for (Number at = tags_.head_for(hash_of(space, tag)); at >= from;
         at = ring_.back(at, ring_[at].next_tag)) {
      if (ring_[at].is_of(space, tag)) return at;
    }
    return 0;
  }
  void prefetch_newest(Space space, const TagKey& tag) const { tags_.prefetch(hash_of(space, tag)); }
  // Visits their numbers, newest first, and with those that were rolled back.
  template <class Visit>
  void for_each_with_id(Space space, const TagKey& tag, uint32_t id_hash, Visit visit) const {
    const uint64_t hash = request_hash(hash_of(space, tag), id_hash);
    for (Number at = ids_.head_for(hash); at != 0; at = ring_.back(at, ring_[at].next_id)) {
      if (ring_[at].id_hash == id_hash && ring_[at].is_of(space, tag)) visit(at);
    }
  }

  // Whether a cold run may have postings of the tag. `newest` is its node, or zero.
  bool may_be_cold(Space space, const TagKey& tag, Number newest) const;
  // None has. That is remembered, so a new tag is looked for in the runs only once.
  void mark_not_cold(Space space, const TagKey& tag, Number newest);

 private:
  static constexpr size_t kLinkedAtOnce = 64;
  // A tag is read a few times, and appended to some milliseconds later.
  static constexpr size_t kUnbornTags = 2048;

  struct Announced {
    TagKey tag;
    Space space;
    uint32_t id_hash;
    uint64_t hash;  // Of the tag.
    SeqNum after;
    size_t postings;  // About how many the lookup will take.
  };
  // Along a bucket's list.
  struct Probe {
    Number at;
    const Announced* lookup;
  };
  // Along a chain.
  struct Walk {
    Number at;
    SeqNum after;
    size_t postings;
    size_t steps;
  };
  // A tag that had no posting at all during this generation.
  struct Unborn {
    TagKey tag;
    Space space = 0;
    uint64_t generation = 0;
  };

  static uint64_t hash_of(Space space, const TagKey& tag) { return mix(tag.high + space, tag.low); }
  static bool has_id(const Node& node) { return tag_index::has_id(node.tag, {.id_hash = node.id_hash}); }

  // What a tag's lookup reads first, and second.
  void prefetch_buckets(uint64_t hash, uint32_t id_hash) const {
    tags_.prefetch(hash);
    if (id_hash != 0) ids_.prefetch(request_hash(hash, id_hash));
  }
  Number prefetch_head(uint64_t hash) const {
    const Number head = tags_.head_for(hash);
    prefetch_memory(head != 0 ? static_cast<const void*>(&ring_[head]) : &unborn_[hash % kUnbornTags]);
    return head;
  }
  // False for zero.
  bool prefetch_node(Number number) const {
    if (number != 0) prefetch_memory(&ring_[number]);
    return number != 0;
  }
  void link_new();
  void link(Number number, uint64_t hash);
  // Takes the tag's newest node out of its list, whose `head` it may be, and returns it, or zero.
  Number unlink_newest(const Node& of_tag, Number& head);
  void prefetch_announced();
  // Each takes one step, and keeps those that go on.
  void step_probes();
  void step_walks();
  // A generation's short ID, or zero.
  uint8_t birth_of_absent(Space space, const TagKey& tag) const;

  Ring& ring_;
  const Generations& generations_;
  Buckets tags_;
  Buckets ids_;
  Number linked_ = 1;  // The first node that isn't.
  LazyArray<Unborn> unborn_{kUnbornTags};
  std::vector<Announced> announced_;
  std::vector<Probe> probes_;
  std::vector<Number> id_probes_;
  std::vector<Walk> walks_;
  std::vector<Location> records_;
  Index::Upcoming upcoming_ = [](std::span<const Location>) {};
};

}  // namespace metalog::tag_index
