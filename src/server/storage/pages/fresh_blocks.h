// What one shard has just written to its files of pages, and its successor is about to pull. That spares the
// disk reading every byte of them again.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "common/base/buffer.h"
#include "server/storage/pages/page_types.h"

namespace metalog::storage {

class FreshBlocks {
 public:
  // Blocks of one stripe, which begin and end between two pieces.
  struct Run {
    uint64_t end() const { return offset + blocks.size(); }

    uint64_t file_id = 0;
    uint64_t offset = 0;
    std::string blocks;
    uint64_t purged = 0;  // They have no data of so many erasures.
    Time kept_at;
  };

  // `loop_bytes` counts those of all the loop's shards.
  FreshBlocks(const PageOptions& options, size_t& loop_bytes)
      : most_bytes_(options.memory_bytes / 4), stripe_bytes_(options.stripe_bytes), loop_bytes_(loop_bytes) {}
  FreshBlocks(const FreshBlocks&) = delete;
  FreshBlocks& operator=(const FreshBlocks&) = delete;
  ~FreshBlocks() { drop_before(kNever); }

  // They were written at `file.size_bytes`. They are left out if the loop has too many.
  void add(const PageFile& file, Bytes blocks, uint64_t purged, Time now);
  // Removes the run that has the block at `file.size_bytes`, and the file's earlier ones.
  std::optional<Run> take(const PageFile& file);
  void drop_before(Time time);
  // The loop will have too many, unless these are pulled soon.
  bool are_pressing() const { return loop_bytes_ > most_bytes_ / 4 && size_bytes_ >= stripe_bytes_ / 2; }

 private:
  void count_out(const Run& run);

  const size_t most_bytes_;
  const size_t stripe_bytes_;
  size_t& loop_bytes_;
  size_t size_bytes_ = 0;
  std::deque<Run> runs_;  // Oldest first.
};

}  // namespace metalog::storage
