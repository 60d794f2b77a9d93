// Bad blocks, from when they are found until they are written anew. A block is rebuilt from peers' copies
// of the live batches that touch it. A segment whose file is lost simply has only bad blocks.
//
// Any number may wait. A window of them is being rebuilt in memory, and only their batches are listed.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/range/iterator_range_core.hpp>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "server/storage/log/segment_file.h"
#include "server/storage/log/shared.h"

namespace metalog::wal {

class Repairs {
 public:
  Repairs(Shared& shared, const std::vector<Segment>& lost);

  void report(uint64_t block);
  // These are all the segments whose files are missing, in order. Returns the first whose file is back.
  std::optional<SegmentId> set_lost(const std::vector<Segment>& lost);
  // A bad block of an open segment, which needed no peer.
  void on_restored_from_memory(const Segment& segment, uint64_t block);
  // The segment whose table is needed to take more blocks into the window.
  std::optional<SegmentId> table_needed() const;
  // Takes as many as suit one turn.
  void admit(const BatchTable& table);
  // Call after the layout has dropped batches.
  void drop_dead();

  // These are as the Log's.
  bool has_damage() const { return !missing_.empty(); }
  bool has_wide_damage() const { return !lost_.empty() || (overflowed_ && !waiting_.empty()); }
  std::optional<Damage> next_damage(ShardId shard, Offset from, size_t enough_bytes) const;
  bool restore(const Batch& batch);
  // The block's payload, if `part` of it has been restored.
  const char* restored(Location part) const;

  // The blocks that lack nothing more, in order.
  std::vector<Patch> patches() const;
  bool has_patches() const;
  // Whether they hold up the blocks that wait.
  bool has_many_patches() const;
  void on_patched(uint64_t block);
  // A lost segment that has no bad block any more.
  std::optional<SegmentId> mended() const;
  void on_file_restored(SegmentId segment) { lost_.erase(segment); }

  // The first bad block from this one on.
  std::optional<uint64_t> next_bad(uint64_t block) const;
  bool is_bad(uint64_t block) const { return next_bad(block) == block; }
  // It has turned out to be sound.
  void withdraw(uint64_t block);
  void forget(const Segment& segment);

  Time poll();
  void describe(Health& health) const;

 private:
  struct BadBlock {
    std::shared_ptr<std::string> payload;  // It doesn't change once nothing is missing.
    std::vector<StoredBatch> missing;
    std::vector<Location> present;
  };
  using Window = std::map<uint64_t, BadBlock>;
  using Ranges = boost::icl::interval_set<uint64_t, std::less, boost::icl::right_open_interval<uint64_t>>;

  void warn(const Segment& segment, const std::string& what);
  void report_all(const Segment& segment);
  std::optional<uint64_t> next_waiting(uint64_t block) const;
  boost::iterator_range<Window::iterator> blocks_of(const StoredBatch& batch);
  // Without entries, the batch is left out.
  void fill_in(const StoredBatch& batch, std::optional<Bytes> entries);
  Window::iterator evict(Window::iterator block);

  Shared& shared_;
  std::set<SegmentId> lost_;
  Ranges waiting_;
  bool overflowed_ = false;  // The window has been full since no block last waited.
  uint64_t admit_from_ = 0;
  Window window_;
  std::map<std::pair<ShardId, Offset>, StoredBatch> missing_;  // From any block of the window.
  std::set<uint64_t> complete_;                                // Of the window.
  Time progressed_at_{};
  uint64_t patched_total_ = 0;
};

}  // namespace metalog::wal
