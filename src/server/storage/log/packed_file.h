// A sealed segment's file without the bytes of shards that have left. Seen through `open_packed` it is the
// whole file, with zeros for those, so positions, checksums and repairs are as in any other.
#pragma once

#include "server/storage/log/format.h"

namespace metalog::wal {

// Which *grains*, of 64 bytes, of a segment's file are kept.
class GrainMap {
 public:
  // It keeps the header, the table and each block's checksum.
  explicit GrainMap(const Segment& segment);

  void keep(Location location);
  uint64_t packed_blocks() const;
  // Blocks. It begins an empty file, which `open_packed` then accepts.
  Status write(File& file, FileId id) const;
  std::shared_ptr<File> view_of(std::shared_ptr<File> file) const;

 private:
  SegmentId segment_;
  std::vector<uint64_t> masks_;  // One for each block.
};

// Blocks. A file without a sound map is returned as it is. It then has only bad blocks, and is mended into a
// whole one. A write fails with EAGAIN, and changes nothing, if it shares an unreadable sector with blocks
// that it leaves out.
Result<std::shared_ptr<File>> open_packed(std::shared_ptr<File> file, FileId id);

}  // namespace metalog::wal
