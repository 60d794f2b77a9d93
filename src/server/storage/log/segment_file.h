// Blocking work on one segment's file, for boots and jobs.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "server/storage/log/batch_table.h"
#include "server/storage/log/drafts.h"

namespace metalog::wal {

// The writer never starts a write further than this beyond what is durable.
inline constexpr size_t kMaxUnsyncedBlocks = 8 * kMiB / kBlockBytes;

// The result of a repair.
struct Patch {
  Segment segment;
  uint64_t block = 0;
  std::shared_ptr<const std::string> payload;
};

struct PlacedDraft {
  uint64_t block = 0;
  std::string payload;
};

struct Scan {
  uint64_t end() const { return batches.empty() ? 0 : end_of(batches.back().location()); }

  std::vector<StoredBatch> batches;
  std::optional<PlacedDraft> draft;  // If one ends them.
  bool is_closed = false;            // They end in a draft that an earlier boot has copied in.
};

// For a segment that has lost its layout.
Failure beyond_repair(FileId file);
Failure missing(const std::string& file);
void make_lost_header(char* block, ClusterId cluster, const Segment& segment);

// Opens the file for direct reads and writes, or else the part of it that has been mended.
Result<std::shared_ptr<File>> open_segment(Disk& disk, FileId id);
// Durably. They are of one segment, and in order. Blocks that share an unreadable sector of a packed file can
// only be written together. Until each has a patch, they are added to `still_bad`.
Status write_patches(Disk& disk, ClusterId cluster, std::span<const Patch> patches,
                     std::set<uint64_t>& still_bad);

class SegmentFile {
 public:
  // A missing file reads as an empty one, and can't be written.
  static Result<SegmentFile> open(Disk& disk, FileId id);

  // A block that can't be read comes back as zeros, which fail its checksum.
  Blocks read(const Segment& segment, uint64_t first, size_t count);
  Status read_one(const Segment& segment, uint64_t block, char* into);
  Result<SegmentHeader> header(ClusterId cluster);
  // The whole batches before the first bad block, or before `end_block`. If the bad block has a draft, that
  // takes its place, and ends the segment. It fails if that block can't be read. `from` is the segment's
  // beginning, or a batch's end.
  Result<Scan> scan(const Segment& segment, uint64_t from, uint64_t end_block, const FoundDrafts& drafts);
  Status write_draft(const Segment& segment, const PlacedDraft& draft);
  // Makes durable what was scanned. After a failed sync that takes writing it again.
  Status harden(const Segment& segment, uint64_t first_block);
  // Writes the table behind the batches, durably, and sets `table_bytes`.
  Status seal(Segment& segment, const BatchTable& table);
  // Gives back the room beyond the table.
  Status shrink(const Segment& segment);
  // A damaged table is taken from its copy, or rebuilt from the batches. If neither is possible, it fails
  // with EBADMSG or ENOENT, and names the file.
  Status load_table(Segment segment, ClusterId cluster, BatchTable& table);
  // Writes the table or its copy anew if it is missing or damaged. It fails as `load_table` does.
  Status check_tables(const Segment& segment, ClusterId cluster);
  std::vector<uint64_t> bad_blocks(const Segment& segment, uint64_t first, size_t count);
  // `blocks` are as they were written, from `first` on. Writes those again that differ on the disk, and lists
  // them.
  Status restore_blocks(const Segment& segment, uint64_t first, Bytes blocks,
                        std::vector<uint64_t>& rewritten);
  // Gives a lost segment whose blocks are all mended its header, its table and its name. If `pack` succeeds,
  // it has put a copy under that name.
  Status finish_mending(const Segment& segment, ClusterId cluster, const std::function<Status()>& pack);

 private:
  // Sound blocks in a row.
  struct Stretch {
    Buffer payloads;
    std::optional<uint64_t> bad_block;  // If one ended it.
    bool has_last = false;
  };

  SegmentFile(Disk& disk, std::shared_ptr<File> file) : disk_(&disk), file_(std::move(file)) {}

  Status rebuild_table(const Segment& segment, BatchTable& table);
  Result<Stretch> read_stretch(const Segment& segment, uint64_t first, uint64_t end, BlockKind kind);
  Status write(const Segment& segment, uint64_t first, Bytes payloads, BlockKind kind);

  Disk* disk_;
  std::shared_ptr<File> file_;  // Null if it is missing.
};

}  // namespace metalog::wal
