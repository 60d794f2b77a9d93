// An index of every record of the log, by tag, and a cache of records by sequence number. It is on trial
// against fingerprints, so it is never trimmed, and a shard whose hints are lost stays unindexed.
#pragma once

#include <deque>

#include "engine/tag_index.h"

namespace metalog::engine {

class FullIndex {
 public:
  FullIndex(const State& state, size_t cache_bytes);

  void add_hints(Bytes stretches);
  // Indexes what has been ordered.
  void advance(ShardId shard);

  void keep(SeqNum seq, uint64_t time_ms, Bytes records);
  void keep_items(Bytes items);

  void prefetch(const TagKey& tag) const { prefetch_memory(&tags_[place_of(tag.low)], sizeof(Tag)); }
  // False for a tag with links, whose records other shards order, and while hints are late.
  bool knows(const TagKey& tag);
  // Whether the cache has the whole answer at the State's tail. The tag must be known.
  bool has(const TagKey& tag, const Query& query);
  // That answer, valid until the next call.
  Excerpt select(const Query& query);

 private:
  struct Tag {
    uint64_t key = 0;
    uint32_t newest = 0;  // In postings_.
    bool linked = false;
  };
  struct Posting {
    SeqNum seq;
    uint32_t older = 0;
  };
  struct Pending {
    Epoch epoch;
    Offset first;
    uint32_t count = 0;
    std::string keys;
  };
  struct Shard {
    Offset indexed;
    bool broken = false;
    std::deque<Pending> pending;
  };
  struct Cached {
    SeqNum seq;
    uint64_t position = 0;
    uint32_t size_bytes = 0;
  };

  size_t place_of(uint64_t key) const { return (key >> 32) & (tags_.size() - 1); }
  Tag& slot_of(uint64_t key);
  Tag& insert(uint64_t key);
  bool index(const ShardState& shard, Bytes keys);
  char* allocate(SeqNum seq, size_t size_bytes);
  Bytes cached(SeqNum seq) const;

  const State& state_;
  std::vector<Shard> shards_;
  std::vector<Tag> tags_;
  size_t tag_count_ = 0;
  std::deque<Posting> postings_;

  std::vector<Cached> cached_;
  const size_t ring_bytes_;
  std::unique_ptr<char[]> ring_;
  uint64_t written_bytes_ = 0;

  std::vector<Bytes> wanted_;  // Newest first.
  bool more_ = false;
  Buffer selected_;
};

}  // namespace metalog::engine
