// A block of a segment is written only once, since a torn second write could lose the first. So a block that
// is still filling goes to one of two slots in a file of their own, in turn, and wastes none of the segment.
#pragma once

#include <memory>

#include "common/base/result.h"
#include "server/storage/log/block.h"

namespace metalog::wal {

inline constexpr const char* kDraftsFile = "drafts";

// The drafts that a boot finds.
class FoundDrafts {
 public:
  // Blocks. A damaged slot is empty, like a bad block of a segment.
  static Result<FoundDrafts> read(Disk& disk);

  // The payload of the block's newest draft. Empty if it has none.
  Bytes find(uint64_t salt, uint64_t block) const;
  // Blocks, and makes them durable. After a failed sync that takes writing them again.
  Status harden(Disk& disk) const;

 private:
  Blocks slots_;
};

class DraftFile {
 public:
  struct Draft {
    uint64_t offset = 0;
    Bytes bytes;
  };

  // Blocks, and erases the drafts, so what they held must be durable in its segment.
  static Result<DraftFile> reset(Disk& disk);

  // Null if the disk had no room for it. Then the file is empty, if there is one.
  File* file() const { return file_.get(); }
  // What to write for the start of a block. It replaces the draft before the last, so the last must be
  // durable, and all that comes before it in the log. The bytes stay until the next call.
  Draft next(Bytes payload, uint64_t salt, uint64_t block);
  // What to write to erase both, likewise.
  Draft blank();

 private:
  std::shared_ptr<File> file_;
  Blocks memory_;
  size_t slot_ = 0;
};

}  // namespace metalog::wal
