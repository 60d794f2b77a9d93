// The bytes of a segment file, as format.cc describes them. Any bytes are safe to decode.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "common/base/result.h"
#include "common/base/types.h"
#include "common/base/varint.h"
#include "server/storage/log/block.h"

namespace metalog::wal {

// The number of a segment's first block, which holds its header. No two segments share a block number.
using SegmentId = uint64_t;
// Files keep their names when they are recycled.
using FileId = uint64_t;
// An ID is a serial number. That of a packed file also has its size in blocks, times this. See packed_file.h.
inline constexpr FileId kFileSerials = 1'000'000'000'000;
constexpr bool is_packed(FileId file) { return file >= kFileSerials; }

inline constexpr Bytes kSegmentPrefix = "segment-";
inline constexpr Bytes kTablePrefix = "table-";
inline constexpr Bytes kMendingPrefix = "mending-";  // It stands in for a lost file, until it is whole.

std::string file_name(FileId file, Bytes prefix = kSegmentPrefix);
std::optional<FileId> parse_file_name(const std::string& name, Bytes prefix = kSegmentPrefix);

// The durable part of a segment.
struct Segment {
  uint64_t begin() const { return (id + 1) * kPayloadBytes; }
  uint64_t end_block() const { return blocks_for(end); }
  bool sealed() const { return table_bytes != 0; }
  uint64_t file_offset(uint64_t block) const { return (block - id) * kBlockBytes; }
  uint64_t size_bytes() const { return file_offset(end_block() + blocks_for(table_bytes)); }
  uint64_t stored_bytes() const { return is_packed(file) ? file / kFileSerials * kBlockBytes : size_bytes(); }

  SegmentId id = 0;
  FileId file = 0;
  uint64_t salt = 0;  // Random and odd. It seeds the checksums, so that a file's earlier contents fail them.
  uint64_t end = 0;   // The position after its last batch.
  uint64_t table_bytes = 0;
};

struct SegmentHeader {
  SegmentId id = 0;
  uint64_t salt = 0;
  uint64_t follows = 0;  // Where the log ended before this segment.
};

enum class Magic : uint32_t {
  kSegment = 0x47534c4d,   // "MLSG"
  kManifest = 0x464d4c4d,  // "MLMF"
  kTable = 0x42544c4d,     // "MLTB"
  kOutline = 0x4c4f4c4d,   // "MLOL"
};

// Adds the format's version, the cluster's ID and a checksum.
std::string wrap(Magic magic, ClusterId cluster, Bytes content);
// Ignores what follows the checksum. Fails with EBADMSG for damage, and EPROTO for another cluster or
// version.
Result<Bytes> unwrap(Magic magic, ClusterId cluster, Bytes bytes);
// The same, and leaves what follows in `bytes`.
Result<Bytes> take_wrapped(Magic magic, ClusterId cluster, Bytes& bytes);

void write_segment_header(char* block, ClusterId cluster, const SegmentHeader& header);
Result<SegmentHeader> parse_segment_header(Bytes block, ClusterId cluster);

// What a batch is, and where its entries are.
struct StoredBatch {
  Offset end() const { return first + count; }
  Location location() const { return {position, size_bytes}; }

  Offset first;
  uint64_t position = 0;
  uint32_t size_bytes = 0;
  uint32_t count = 0;
  Epoch epoch;
  ShardId shard = 0;
  bool fresh = false;  // Its shard's span was empty, so nothing before it counts.
};

inline constexpr size_t kMaxBatchHeaderBytes = 1 + 5 * kMaxVarintBytes;

// Returns the byte after the header.
char* write_batch_header(char* to, const StoredBatch& batch);
[[nodiscard]] bool take_batch_header(Bytes& in, StoredBatch& batch);

// Visits the whole batches in the joined payloads of a segment's blocks. The first byte is at `position`.
void parse_batches(Bytes payloads, uint64_t position, const std::function<void(const StoredBatch&)>& visit);

// Takes a varint that must fit in `value`.
template <class Integer>
[[nodiscard]] bool take_number(Bytes& in, Integer& value) {
  uint64_t wide = 0;
  if (!take_varint(in, wide) || wide > std::numeric_limits<Integer>::max()) return false;
  value = static_cast<Integer>(wide);
  return true;
}

// Takes a batch's epoch, count and size. Its first offset must be set.
[[nodiscard]] bool take_shape(Bytes& in, StoredBatch& batch);
char* write_shape(char* to, const StoredBatch& batch);

}  // namespace metalog::wal
