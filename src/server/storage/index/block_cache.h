// Loads blocks and summaries for lookups, without blocking, and keeps the blocks that were used last.
//
// A caller that waits asks again each time loads have finished, and so touches all that it has so far.
// Nothing is evicted that was touched in the last few such rounds, so a lookup ends even if it needs more
// than the cache holds. While the cache is over its size, one lookup at a time may start loads.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <list>
#include <string>

#include "common/actor/actor.h"
#include "server/storage/index/run.h"
#include "server/storage/pending_reads.h"

namespace metalog::tag_index {

class BlockCache {
 public:
  BlockCache(size_t capacity_bytes, std::function<void(const Failure&)> on_damage);

  // Every lookup's misses lie between these two calls.
  void begin_lookup();
  void end_lookup() { start_gathered(); }
  // False or null if it isn't in memory yet. Then `loads_finished` will change.
  bool summary(Run& run, Section& section);
  // With its checksum, which is right. It stays until `poll`.
  const std::string* block(Run& run, const Section& section, size_t index);

  const PendingReads& pending_reads() const { return reads_; }
  uint64_t loads_finished() const { return loads_finished_; }
  void poll();
  void describe(Health& health) const;

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // The run's number, and the block's offset.
  struct Block {
    Key key;
    uint64_t round = 0;
    std::string bytes;  // Empty while it is loading.
  };
  // Neighbouring blocks of one section, for one read.
  struct Neighbours {
    Run* run = nullptr;
    const Section* section = nullptr;
    size_t begin = 0;
    size_t end = 0;
  };

  bool may_load() const;
  void gather(Run& run, const Section& section, size_t index);
  void start_gathered();
  void start_read(Run& run, Region region, std::function<Status(const Mirror&)> use, int attempt = 1);
  Status install(const Neighbours& neighbours, const Mirror& mirror);

  const size_t capacity_bytes_;
  const std::function<void(const Failure&)> on_damage_;
  std::list<Block> loaded_;  // The least recently used is first.
  std::list<Block> loading_;
  boost::unordered_flat_map<Key, std::list<Block>::iterator> blocks_;
  size_t size_bytes_ = 0;  // With those that are loading.
  Neighbours gathered_;
  bool admitted_ = false;
  PendingReads reads_;
  uint64_t loads_finished_ = 0;
  uint64_t round_ = 0;
  uint64_t loads_at_round_ = 0;
};

}  // namespace metalog::tag_index
