// Joins runs into one, and leaves out what has been reclaimed. It goes in short steps, each one job, so
// that a small merge or a shutdown needn't wait for a large one.
#pragma once

#include <optional>

#include "server/storage/index/files/part_scanner.h"
#include "server/storage/index/files/run_writer.h"
#include "server/storage/index/upkeep/reclaim.h"

namespace metalog::tag_index {

class Merge {
 public:
  // `all` is every run of the checkpoint, with its summaries loaded. The merge gives up with ENOSPC unless
  // the disk has `room_bytes` free at its start.
  Merge(Runs inputs, const Runs& all, std::shared_ptr<const Checkpoint> checkpoint, const RunTarget& target,
        uint64_t room_bytes);

  // Blocks while it reads about this many postings.
  void step(size_t postings);

  const Runs& inputs() const { return inputs_; }
  // Set by the last step. The run is null if nothing was left. EBADMSG means that an input is damaged.
  const std::optional<Result<std::shared_ptr<Run>>>& result() const { return result_; }

 private:
  enum class Phase : uint8_t { kStart, kNextPart, kNextTag, kPostings, kIds, kEnd };

  void check_room();
  void next_part();
  void next_tag();
  void copy_postings();
  void end_postings();
  void settle_marker(SeqNum next);
  void copy_ids();
  template <class Less>
  bool take_least(Posting& least);

  const Runs inputs_;
  Runs others_;
  const std::shared_ptr<const Checkpoint> checkpoint_;
  Disk& disk_;
  const uint64_t room_bytes_;
  RunWriter writer_;
  bool is_large_ = false;  // Summaries that were on disk will be so again.
  Status status_;
  std::optional<Result<std::shared_ptr<Run>>> result_;
  Phase phase_ = Phase::kStart;
  size_t budget_ = 0;

  size_t next_shard_ = 0;
  MarkerJudge judge_;
  std::vector<PartScanner> scanners_;

  TagKey tag_;
  std::vector<PartScanner*> with_tag_;
  SeqNum marker_;  // The newest trimmed posting so far, until it is written or dropped.
  bool ids_wanted_ = false;
};

}  // namespace metalog::tag_index
