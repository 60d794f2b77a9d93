// A sealed segment's data in memory, to be redacted or packed, and written to a new file. Its blocks can't be
// changed in place: a write that a power cut tears would take their other records along, on all replicas at
// once.
#pragma once

#include "server/storage/log/layout.h"
#include "server/storage/log/packed_file.h"
#include "server/storage/log/segment_file.h"

namespace metalog::wal {

// All calls that take a file or a disk block.
class SegmentCopy {
 public:
  explicit SegmentCopy(const Segment& segment) : segment_(segment) {}
  const Segment& segment() const { return segment_; }

  void read_more(SegmentFile& file);
  bool is_read() const { return kinds_.size() == segment_.end_block() - segment_.id - 1; }
  const std::vector<uint64_t>& bad_blocks() const { return bad_blocks_; }

  // Redacts the batches that the table lists, and zeroes the entries of all others. No block may be bad.
  void redact(const BatchTable& table, const Log::Redactor& redactor);
  bool is_worth_packing(Disk& disk, const BatchTable& table, const Layout& layout) const;
  // Leaves out the batches that were dropped. No block may be bad.
  void pack(const BatchTable& table, const Layout& layout);
  FileId file_id(FileId serial) const {
    return serial + (grains_ ? stored_bytes_ / kBlockBytes * kFileSerials : 0);
  }
  // A patch may have been redacted, and the file as it was before must then not fit this segment's name.
  bool needs_new_file() const {
    return !changed_blocks_.empty() || std::ranges::count(kinds_, BlockKind::kPatch) > 0;
  }
  // Rising.
  const std::vector<uint64_t>& changed_blocks() const { return changed_blocks_; }
  Bytes payload(uint64_t block) const { return view({block * kPayloadBytes, kPayloadBytes}); }

  // Once this has written all, the copy is durable under the name of `target`.
  Status write_more(Disk& disk, ClusterId cluster, SegmentFile& original, FileId target);
  uint64_t unwritten_bytes() const { return segment_.size_bytes() - written_blocks_ * kBlockBytes; }
  uint64_t needed_bytes() const { return std::min(unwritten_bytes(), stored_bytes_); }
  // The next write is the first.
  void rewind() { written_blocks_ = 0; }
  // Removes what an unfinished copy has written.
  static Status remove_unfinished(Disk& disk);
  // Writes the mended stand-in of a lost packed file under that file's name. It leaves out only zeros.
  static Status pack_mended(Disk& disk, ClusterId cluster, const Segment& segment, SegmentFile& mended);
  // It is of no use afterwards.
  void release_memory() { std::string().swap(payloads_); }

 private:
  void keep_only(const BatchTable& table, const std::function<bool(const StoredBatch&)>& is_wanted);
  Bytes view(Location location) const;
  bool has_patch(Location location) const;
  void replace(uint64_t position, Bytes bytes);
  void clear_gap(uint64_t begin, uint64_t end);

  const Segment segment_;
  std::optional<GrainMap> grains_;
  uint64_t stored_bytes_ = segment_.size_bytes();
  std::string payloads_;
  std::vector<BlockKind> kinds_;
  std::vector<uint64_t> bad_blocks_;
  std::vector<uint64_t> changed_blocks_;
  uint64_t written_blocks_ = 0;
};

}  // namespace metalog::wal
