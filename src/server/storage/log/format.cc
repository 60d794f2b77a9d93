// A segment is a row of blocks: a SegmentHeader in an Envelope, the data, and, once it is sealed, a
// BatchTable. Each block after the header has a payload and then a checksum, seeded with salt + 4 * block
// number + kind. Blocks are numbered through the whole log, and a position is block number * kPayloadBytes +
// offset.
//
// Joined together, the payloads are a series of batches. A batch may span blocks, but not segments:
//
//   u8 ItemKind; varints for the shard, first offset, epoch, count and size; the entries
//
// Version 1 has no drafts, and version 2 no hold if new. Version 3 has older held files, and no copies of
// its tables.
#include "server/storage/log/format.h"

#include <cerrno>

#include "common/actor/file_format.h"
#include "common/base/text.h"
#include "common/wire/codec.h"

namespace metalog::wal {
namespace {

constexpr uint32_t kVersion = 4;
constexpr uint32_t kOldestVersion = 1;  // The later ones only add to it.
constexpr size_t kFileDigits = 8;
// Far beyond any real log, and low enough that sums of positions can't wrap.
constexpr SegmentId kMaxSegmentId = uint64_t{1} << 51;

enum class ItemKind : uint8_t { kPadding = 0, kBatch = 1, kFreshBatch = 2 };

FileFormat format_of(Magic magic, ClusterId cluster) {
  return {static_cast<uint32_t>(magic), kVersion, cluster};
}

}  // namespace

std::string file_name(FileId file, Bytes prefix) {
  const std::string digits = std::to_string(file);
  return text(prefix, std::string(kFileDigits - std::min(kFileDigits, digits.size()), '0'), digits);
}

std::optional<FileId> parse_file_name(const std::string& name, Bytes prefix) {
  return number_of_file(name, prefix, kFileDigits);
}

std::string wrap(Magic magic, ClusterId cluster, Bytes content) {
  return with_checksum({format_of(magic, cluster), content});
}

Result<Bytes> unwrap(Magic magic, ClusterId cluster, Bytes bytes) {
  return take_wrapped(magic, cluster, bytes);
}

Result<Bytes> take_wrapped(Magic magic, ClusterId cluster, Bytes& bytes) {
  FileFormat wanted = format_of(magic, cluster);
  Envelope envelope;
  if (!take_envelope(bytes, envelope) || envelope.format.magic != wanted.magic) {
    return Failure{"a file of the log is damaged", EBADMSG};
  }
  wanted.version = std::clamp(envelope.format.version, kOldestVersion, kVersion);
  if (Status status = check_format(envelope.format, wanted, "a file of the log"); !status)
    return status.failure();
  return envelope.content;
}

void write_segment_header(char* block, ClusterId cluster, const SegmentHeader& header) {
  std::memset(block, 0, kBlockBytes);
  wrap(Magic::kSegment, cluster, encoded(header)).copy(block, kBlockBytes);
}

Result<SegmentHeader> parse_segment_header(Bytes block, ClusterId cluster) {
  const Result<Bytes> content = unwrap(Magic::kSegment, cluster, block);
  if (!content) return content.failure();
  const auto header = decode<SegmentHeader>(*content);
  if (!header || header->id > kMaxSegmentId || blocks_for(header->follows) > header->id) {
    return Failure{"a segment's header makes no sense", EBADMSG};
  }
  return *header;
}

char* write_shape(char* to, const StoredBatch& batch) {
  return write_varint(write_varint(write_varint(to, batch.epoch.value), batch.count), batch.size_bytes);
}

bool take_shape(Bytes& in, StoredBatch& batch) {
  return take_number(in, batch.epoch.value) && take_number(in, batch.count) &&
         take_number(in, batch.size_bytes) && batch.end() > batch.first;
}

char* write_batch_header(char* to, const StoredBatch& batch) {
  store(to, batch.fresh ? ItemKind::kFreshBatch : ItemKind::kBatch);
  return write_shape(write_varint(write_varint(to + 1, batch.shard), batch.first.value), batch);
}

bool take_batch_header(Bytes& in, StoredBatch& batch) {
  ItemKind kind{};
  if (!take(in, kind) || (kind != ItemKind::kBatch && kind != ItemKind::kFreshBatch)) return false;
  batch.fresh = kind == ItemKind::kFreshBatch;
  return take_number(in, batch.shard) && take_number(in, batch.first.value) && take_shape(in, batch);
}

void parse_batches(Bytes payloads, uint64_t position, const std::function<void(const StoredBatch&)>& visit) {
  const uint64_t end = position + payloads.size();
  while (!payloads.empty()) {
    if (load<ItemKind>(payloads.data()) == ItemKind::kPadding) {
      payloads.remove_prefix(
          std::min(payloads.size(), kPayloadBytes - (end - payloads.size()) % kPayloadBytes));
      continue;
    }
    StoredBatch batch;
    if (!take_batch_header(payloads, batch) || batch.size_bytes > payloads.size()) return;
    batch.position = end - payloads.size();
    payloads.remove_prefix(batch.size_bytes);
    visit(batch);
  }
}

}  // namespace metalog::wal
