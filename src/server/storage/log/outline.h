// A boot finds the batches of an open segment by walking from one header to the next, so a bad block hides
// all that follow it. The *outline* is a file with a second copy of those headers. With it, such a block is
// repaired in place, as in a sealed segment. It is only an aid, so its failures stop nothing.
#pragma once

#include "common/actor/env.h"
#include "server/storage/log/format.h"

namespace metalog::wal {

inline constexpr const char* kOutlineFile = "outline";

// Blocks. The segment's first batches, all of which were durable.
std::vector<StoredBatch> read_outline(Disk& disk, ClusterId cluster, const Segment& segment);

class OutlineWriter {
 public:
  explicit OutlineWriter(Env& env) : env_(env) {}

  // It writes nothing before this.
  void enable() { is_enabled_ = true; }
  void add(const Segment& segment, const StoredBatch& batch, Bytes header);
  // Returns when to call it again.
  Time poll(uint64_t durable_position);

 private:
  void write();

  Env& env_;
  bool is_enabled_ = false;
  uint64_t salt_ = 0;
  uint64_t end_ = 0;         // Of the last batch that was added.
  Buffer headers_;           // Those that are in no piece yet.
  std::string piece_;        // One that the file lacks. It goes
  uint64_t file_bytes_ = 0;  // at this offset,
  uint64_t piece_end_ = 0;   // once the log is durable up to here.
  bool is_writing_ = false;
  Time write_at_ = kNever;
};

}  // namespace metalog::wal
