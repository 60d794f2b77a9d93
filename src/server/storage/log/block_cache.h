// Verified blocks from older segments. The blocks that one turn misses are loaded together, as a wave of
// parallel reads in which neighbours are joined.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <set>

#include "server/storage/log/shared.h"

namespace metalog::wal {

// Reading this many unwanted blocks is cheaper than another request.
inline constexpr uint64_t kMaxGapBlocks = 3;

class BlockCache {
 public:
  BlockCache(Shared& shared, size_t capacity_bytes);

  // The payload stays until two polls have passed.
  Lookup get(uint64_t block, const char*& payload);
  // Loads it when the disk has room, so that blocks which someone waits for never queue behind many such.
  void load_ahead(uint64_t block) { ahead_.insert(block); }
  // Or is loading it.
  bool has(uint64_t block) const { return lines_.contains(block); }
  // For a block that `get` found damaged: whether that is only because it couldn't be read.
  bool read_failed(uint64_t block) const;
  // Lets go of a block that `get` found damaged.
  void forget_damage(uint64_t block);
  void close(SegmentId segment) { files_.erase(segment); }
  // Files have been replaced, so it forgets all that it has read or is reading. Only between turns.
  void clear();

  // How many blocks this turn has added to the loads.
  size_t misses() const { return missed_.size(); }
  bool is_loading() const { return !waves_.empty() || !missed_.empty(); }
  bool is_loading(uint64_t block) const;
  // Those that the disk has yet to read.
  size_t loading_blocks() const { return unread_blocks_; }
  bool is_overfull() const { return settled_.size() > capacity_blocks_; }
  void poll(bool writing);
  void describe(Health& health) const;

 private:
  struct Line {
    uint64_t block = 0;
    uint64_t used_round = 0;
    bool loading = true;
    bool read_failed = false;
    std::unique_ptr<char[]> payload;  // Null for a bad block.
  };
  using Frames = std::list<Line>;

  struct Wave {
    Frames frames;
    size_t loads_left = 0;
    bool is_stale = false;
  };

  // Frames that one read fills.
  struct Load {
    std::list<Wave>::iterator wave;
    Segment segment;
    Frames::iterator first;
    Frames::iterator last;
    PendingReads::Id id = 0;
    size_t count = 1;
    int failures = 0;
  };

  struct OpenFile {
    std::shared_ptr<File> file;
    uint64_t last_use = 0;
  };

  struct Opening {
    Segment segment;
    Result<std::shared_ptr<File>> file;
  };

  void drop(Frames& frames);
  void admit_ahead();
  void form_wave();
  void start_loads(size_t most_running);
  void open_files();
  void on_opened(const std::vector<Opening>& openings);
  void keep_open(SegmentId segment, std::shared_ptr<File> file);
  void start(const Load& load, const std::shared_ptr<File>& file);
  void retry(Load load);
  void fill(const Load& load, const Blocks& buffer);
  void finish(const Load& load);

  Shared& shared_;
  size_t capacity_blocks_;
  boost::unordered_flat_map<uint64_t, Frames::iterator> lines_;
  std::set<uint64_t> ahead_;
  Frames missed_;
  std::list<Wave> waves_;
  Frames settled_;  // The least recently used first.

  std::deque<Load> loads_;
  size_t unread_blocks_ = 0;
  size_t running_ = 0;
  Time wrote_at_ = Time::min();
  std::vector<std::shared_ptr<Blocks>> free_buffers_;
  std::vector<std::unique_ptr<char[]>> free_payloads_;
  std::map<SegmentId, OpenFile> files_;
  uint64_t file_uses_ = 0;
  SegmentId last_compared_ = 0;
  bool opening_ = false;
  bool opening_is_stale_ = false;
};

}  // namespace metalog::wal
