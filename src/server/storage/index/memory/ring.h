// The newest postings of a loop, numbered from 1 as they come. Each has a cache line that also names its tag,
// so nothing else has to be kept for a tag, or removed when its postings leave.
#pragma once

#include <memory>
#include <vector>

#include "common/actor/disk.h"
#include "common/base/memory.h"
#include "server/storage/index/memory/lazy_array.h"
#include "server/storage/index/order.h"

namespace metalog::tag_index {

// A posting's place in the ring. Zero stands for none.
using Number = uint64_t;

inline constexpr int kDistanceBits = 27;

struct alignas(kCacheLineBytes) Node {
  // A pending posting has this bit and its offset in place of `seq`, and its ordinal in place of `time_ms`.
  static constexpr uint64_t kPendingBit = uint64_t{1} << 63;

  bool is_pending() const { return seq.value >= kPendingBit; }
  // If it is neither, it was rolled back.
  bool is_ordered() const { return seq != SeqNum() && !is_pending(); }
  bool is_of(Space in_space, const TagKey& key) const { return tag == key && space == in_space; }
  Offset offset() const { return Offset(seq.value - kPendingBit); }
  // Field by field. A copy of a struct that was only just filled waits for all earlier stores, which miss.
  void copy_to(Posting& posting) const {
    posting.seq = seq;
    posting.time_ms = time_ms;
    posting.location.position = position;
    posting.location.size_bytes = size_bytes;
    posting.id_hash = id_hash;
    posting.id_check = 0;
  }
  PendingPosting pending() const { return {offset(), Ordinal(time_ms), {position, size_bytes}, id_hash}; }

  // Once it is frozen these never change, so a job may read them.
  TagKey tag;
  SeqNum seq;
  uint64_t time_ms;
  uint64_t position;
  uint32_t size_bytes;
  uint32_t id_hash;
  Space space;
  uint32_t previous;  // How far back the tag's posting before this one lies, or zero.

  // The rest belongs to the loop.
  uint64_t next_tag : kDistanceBits;  // Likewise, to the newest posting of the bucket's next tag,
  uint64_t next_id : kDistanceBits;   // and to the next posting in the bucket of its request ID.
  uint64_t was_pending : 1;
  // These describe the tag, and each posting passes them on to the next.
  uint64_t unsorted : 1;  // Its sequence numbers may not rise along the chain.
  uint64_t listed : 1;    // Its chain has been too long to walk.
  uint64_t birth : 7;     // See Generations::short_id.
};
static_assert(sizeof(Node) == kCacheLineBytes);

// Nodes, by their numbers. It doesn't own them.
class RingView {
 public:
  Node& operator[](Number number) const { return item(chunks_, number); }
  // A node's cache line has no room for it, and few lookups need it.
  uint32_t& id_check(Number number) const { return item(id_checks_, number); }
  void copy(Number number, Posting& to) const {
    (*this)[number].copy_to(to);
    to.id_check = id_check(number);
  }
  Posting posting(Number number) const {
    Posting posting;
    copy(number, posting);
    return posting;
  }

 protected:
  explicit RingView(int shift) : shift_(shift) {}
  size_t chunk_nodes() const { return size_t{1} << shift_; }
  template <class T>
  T& item(const std::vector<T*>& chunks, Number number) const {
    return chunks[(number >> shift_) - first_chunk_][number & (chunk_nodes() - 1)];
  }

  int shift_;
  uint64_t first_chunk_ = 0;
  std::vector<Node*> chunks_;
  std::vector<uint32_t*> id_checks_;  // As `chunks_`.
};

// It grows and shrinks by chunks, so no node ever moves, and a slow disk never makes it refuse one.
class Ring : public RingView {
 public:
  Ring(Disk& disk, size_t chunk_nodes);

  // The nodes in [begin, end) are present.
  Number begin() const { return begin_; }
  Number end() const { return end_; }
  // The node that lies so far before another. Zero if the distance is, or if that node has left.
  Number back(Number from, uint64_t distance) const {
    return distance != 0 && from - distance >= begin_ ? from - distance : 0;
  }
  Number previous(Number number) const { return back(number, (*this)[number].previous); }

  // Adds a node of the tag that is zero otherwise. The caller fills it in place.
  Node& push(Space space, const TagKey& tag) {
    if ((end_ & (chunk_nodes() - 1)) == 0) add_chunk();
    Node& pushed = (*this)[end_] = {};
    pushed.tag = tag;
    pushed.space = space;
    if ((end_ & (chunk_nodes() - 1)) + kNodesAhead < chunk_nodes()) {
      prefetch_memory(&pushed + kNodesAhead);
      prefetch_memory(&id_check(end_) + kNodesAhead);
    }
    ++end_;
    return pushed;
  }
  void drop_before(Number number);
  // Has the next chunk made ready off the loop.
  void poll();

 private:
  static constexpr size_t kNodesAhead = 24;

  struct Chunk {
    explicit Chunk(size_t count) : nodes(count), id_checks(count) {}

    LazyArray<Node> nodes;
    LazyArray<uint32_t> id_checks;
    bool populated = false;
  };

  void add_chunk();

  Disk& disk_;
  Number begin_ = 1;
  Number end_ = 1;
  std::vector<std::shared_ptr<Chunk>> owned_;  // As `chunks_`.
  std::vector<std::shared_ptr<Chunk>> spares_;
  bool preparing_ = false;
};

}  // namespace metalog::tag_index
