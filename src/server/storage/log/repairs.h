// Bad blocks, from when they are found until they are written anew. A block is rebuilt from peers' copies
// of the live batches that touch it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/storage/log/segment_file.h"
#include "server/storage/log/shared.h"

namespace metalog::wal {

class Repairs {
 public:
  explicit Repairs(Shared& shared) : shared_(shared) {}

  // False past a bound. Then it must be reported again.
  bool report(uint64_t block);
  // A bad block of an open segment, which needed no peer.
  void on_restored_from_memory(const Segment& segment, uint64_t block);
  // A segment whose table is needed to tell which batches a bad block holds.
  std::optional<SegmentId> table_needed() const;
  void identify(SegmentId segment, const BatchTable& table);
  // Call after the layout has dropped batches.
  void drop_dead();

  const std::vector<Damage>& damage() const { return damage_; }
  void restore(const Batch& batch);
  // The block's payload, if `part` of it has been restored.
  const char* restored(Location part) const;

  // The blocks that lack nothing more.
  std::vector<Patch> patches() const;
  void on_patched(uint64_t block) { patched_total_ += blocks_.erase(block); }
  // The first bad block from this one on.
  std::optional<uint64_t> next_bad(uint64_t block) const;
  // It has turned out to be sound.
  void withdraw(uint64_t block);
  void forget(const Segment& segment);
  void describe(Health& health) const;

 private:
  struct BadBlock {
    SegmentId segment = 0;
    std::string payload;  // Empty until its batches are known.
    std::vector<StoredBatch> missing;
    std::vector<Location> present;
  };

  void warn(const Segment& segment, uint64_t block);
  void list_damage();

  Shared& shared_;
  std::map<uint64_t, BadBlock> blocks_;
  std::vector<Damage> damage_;
  uint64_t patched_total_ = 0;
};

}  // namespace metalog::wal
