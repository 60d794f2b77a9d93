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
#include "server/storage/index/files/run.h"
#include "server/storage/pending_reads.h"

namespace metalog::tag_index {

class BlockCache {
 public:
  BlockCache(Disk& disk, size_t capacity_bytes, std::function<void(const Failure&)> on_damage);

  // Every lookup's misses lie between these two calls.
  void begin_lookup(bool may_load);
  void end_lookup() { start_gathered(); }
  // These give nothing if they need the disk. Then `loads_finished` will change. Pointers stay until `poll`.
  const Summary* summary(Part& part, Section& section);
  std::optional<bool> may_hold(Run& run, const StoredFilter& filter, uint64_t hash);
  // With its checksum, which is right.
  const std::string* block(Run& run, Region region);

  // Or is loading it.
  bool has(const Run& run, Region region) const { return blocks_.contains({run.info.number, region.offset}); }
  // Whether the filter is known to lack the hash. It loads nothing.
  bool rules_out(const Run& run, const StoredFilter& filter, uint64_t hash);

  const PendingReads& pending_reads() const { return reads_; }
  uint64_t loads_finished() const { return loads_finished_; }
  void poll();
  void describe(Health& health) const;

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // The run's number, and the block's offset.
  struct Block {
    Key key;
    uint64_t round = 0;
    size_t size_bytes = 0;
    bool is_loaded = false;
    std::string bytes;                 // Of a block, or of a piece of a filter.
    std::unique_ptr<Summary> summary;  // Or else this.
  };
  // Neighbouring blocks, for one read.
  struct Neighbours {
    Run* run = nullptr;
    Region whole;
    std::vector<Region> blocks;
  };

  bool may_load() const;
  // Null unless it is loaded.
  const Block* find(const Run& run, Region region);
  // Whether the caller is to load it, and then to call `mark_loaded`.
  bool reserve(const Run& run, Region region);
  Block& mark_loaded(const Run& run, Region region);
  void gather(Run& run, Region block);
  void start_gathered();
  // If `use` fails, it has changed nothing.
  void start_read(Run& run, Region region, std::function<Status(const Mirror&)> use, int attempt = 1);
  Status install(const Neighbours& neighbours, const Mirror& mirror);

  Disk& disk_;
  const size_t capacity_bytes_;
  const std::function<void(const Failure&)> on_damage_;
  std::list<Block> loaded_;  // The least recently used is first.
  std::list<Block> loading_;
  boost::unordered_flat_map<Key, std::list<Block>::iterator> blocks_;
  size_t size_bytes_ = 0;  // With those that are loading.
  Neighbours gathered_;
  std::vector<std::shared_ptr<Mirror>> spare_mirrors_;
  bool admitted_ = false;
  PendingReads reads_;
  uint64_t loads_finished_ = 0;
  uint64_t round_ = 0;
  uint64_t loads_at_round_ = 0;
};

}  // namespace metalog::tag_index
