// The end of the log as a boot found it. What follows the last whole batch is usually a torn write, but may
// be synced batches behind a bad block or a missing file. So it stays as it is until the caller lets it go.
#pragma once

#include <functional>

#include "server/storage/log/segment_file.h"
#include "server/storage/log/shared.h"

namespace metalog::wal {

struct ScannedSegment {
  Segment segment;
  std::shared_ptr<BatchTable> table;
  std::optional<PlacedDraft> draft;
  uint64_t first_unsynced = 0;  // Earlier blocks are known to have been synced.
};

struct FoundTail {
  std::vector<ScannedSegment> segments;
  std::vector<FileId> stale_files;  // They may have erased data, so they can't be spares.
  bool has_draft_file = false;
  bool is_hardened = true;  // If the boot had no room for that, it comes before the cut.
};

// Blocks. Makes the blocks durable that the segment's own file has.
Status harden_blocks(Disk& disk, const ScannedSegment& scanned);

class OldTail {
 public:
  enum class Stage : uint8_t { kKept, kCutting, kCut };

  OldTail(Shared& shared, FoundTail found) : shared_(shared), found_(std::move(found)) {}

  // Nothing else may write to the log's files before kCut.
  Stage stage() const { return stage_; }
  // These two say what the boot found, until kCut. The first is null unless the block is only a draft.
  const char* draft_of(uint64_t block) const;
  bool has_draft_file() const { return found_.has_draft_file; }

  bool is_hardened() const { return found_.is_hardened; }
  bool lacks_room() const { return lacks_room_; }

  // Moves the drafts into their segments, and seals those, which overwrites what follows their batches.
  void cut(std::function<void(DraftFile)> done);
  // A cut that had no room is repeated. Returns when to call it again.
  Time poll();

 private:
  void start_cutting();

  Shared& shared_;
  FoundTail found_;
  Stage stage_ = Stage::kKept;
  std::function<void(DraftFile)> done_;
  bool lacks_room_ = !found_.is_hardened;
  Time retry_at_ = kNever;
};

}  // namespace metalog::wal
