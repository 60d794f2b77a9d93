#include "server/storage/log/segment_file.h"

#include <cerrno>

#include "common/base/text.h"

namespace metalog::wal {
namespace {

constexpr uint64_t kStepBlocks = kMiB / kBlockBytes;

}  // namespace

Failure beyond_repair(FileId file) {
  return {text(file_name(file), " is damaged beyond repair"), EBADMSG, file_name(file)};
}

Failure missing(const std::string& file) { return {text(file, " is missing"), ENOENT, file}; }

Result<SegmentFile> SegmentFile::open(Disk& disk, FileId id) {
  auto file = disk.open(file_name(id), {.direct = true});
  if (!file) return file.failure();
  return SegmentFile(*file);
}

Status SegmentFile::read_one(const Segment& segment, uint64_t block, char* into) {
  return read_block(*file_, segment.file_offset(block), into);
}

Blocks SegmentFile::read(const Segment& segment, uint64_t first, size_t count) {
  Blocks blocks(count);
  if (file_->read(segment.file_offset(first), blocks.span(0, count))) return blocks;
  for (size_t i = 0; i < count; ++i) std::ignore = read_one(segment, first + i, blocks.at(i));
  return blocks;
}

Result<SegmentFile::Stretch> SegmentFile::read_stretch(const Segment& segment, uint64_t first, uint64_t end,
                                                       BlockKind kind) {
  if (const auto size = file_->size()) end = std::min(end, segment.id + *size / kBlockBytes);
  Stretch stretch;
  for (; first < end; first += kStepBlocks) {
    const Blocks blocks(std::min(kStepBlocks, end - first));
    const bool has_all = file_->read(segment.file_offset(first), blocks.span(0, blocks.count())).ok();
    for (size_t i = 0; i < blocks.count(); ++i) {
      if (Status status = has_all ? Status() : read_one(segment, first + i, blocks.at(i)); !status)
        return status.failure();
      if (is_signed(blocks.at(i), segment.salt, first + i, kind)) {
        stretch.payloads.append({blocks.at(i), kPayloadBytes});
        continue;
      }
      if (kind == BlockKind::kData && is_signed(blocks.at(i), segment.salt, first + i, BlockKind::kLast)) {
        stretch.payloads.append({blocks.at(i), kPayloadBytes});
      } else {
        stretch.bad_block = first + i;
      }
      return stretch;
    }
  }
  return stretch;
}

Status SegmentFile::write(const Segment& segment, uint64_t first, Bytes payloads, BlockKind kind) {
  Blocks blocks(blocks_for(payloads.size()));
  blocks.put(0, payloads);
  blocks.pad(payloads.size());
  for (size_t i = 0; i < blocks.count(); ++i) sign_block(blocks.at(i), segment.salt, first + i, kind);
  if (Status status = file_->write(segment.file_offset(first), blocks.view(0, blocks.count())); !status) {
    return status;
  }
  return file_->sync();
}

Result<SegmentHeader> SegmentFile::header(ClusterId cluster) {
  const Blocks block(1);
  if (Status status = read_one(Segment{}, 0, block.at(0)); !status) return status.failure();
  return parse_segment_header(block.view(0, 1), cluster);
}

Result<Scan> SegmentFile::scan(const Segment& segment, uint64_t end_block, const FoundDrafts& drafts) {
  Result<Stretch> stretch = read_stretch(segment, segment.id + 1, end_block, BlockKind::kData);
  if (!stretch) return stretch.failure();
  auto& [payloads, bad_block] = *stretch;
  Scan scan;
  if (const Bytes draft = bad_block ? drafts.find(segment.salt, *bad_block) : Bytes(); !draft.empty()) {
    scan.draft = {*bad_block, draft};
    payloads.append(draft);
  }
  parse_batches(payloads.view(), segment.begin(),
                [&](const StoredBatch& batch) { scan.batches.push_back(batch); });
  return scan;
}

Status SegmentFile::write_draft(const Segment& segment, const PlacedDraft& draft) {
  return write(segment, draft.block, draft.payload, BlockKind::kLast);
}

Status SegmentFile::harden(const Segment& segment) {
  const size_t count = std::min(kMaxUnsyncedBlocks, segment.end_block() - segment.id);
  const uint64_t offset = segment.file_offset(segment.end_block() - count);
  const Blocks blocks(count);
  if (Status status = file_->read(offset, blocks.span(0, count)); !status) return status;
  if (Status status = file_->write(offset, blocks.view(0, count)); !status) return status;
  return file_->sync();
}

Status SegmentFile::seal(Segment& segment, const BatchTable& table) {
  const Buffer bytes = table.encode(segment);
  Status status = write(segment, segment.end_block(), bytes.view(), BlockKind::kTable);
  if (status) segment.table_bytes = bytes.size();
  return status;
}

Status SegmentFile::shrink(const Segment& segment) {
  if (const auto size = file_->size(); size && *size <= segment.size_bytes()) return file_->sync();
  if (Status status = file_->resize(segment.size_bytes()); !status) return status;
  return file_->sync();
}

Status SegmentFile::load_table(Segment segment, ClusterId cluster, BatchTable& table) {
  const uint64_t first = segment.end_block();
  const auto stretch =
      read_stretch(segment, first, first + blocks_for(segment.table_bytes), BlockKind::kTable);
  const Bytes bytes = stretch ? stretch->payloads.view() : Bytes();
  if (auto stored = BatchTable::decode(bytes.substr(0, segment.table_bytes), segment)) {
    table = std::move(*stored);
    return {};
  }
  if (auto found = header(cluster); !found && found.failure().error_number == EPROTO) return found.failure();
  const auto scanned = scan(segment, first, {});
  if (!scanned) return scanned.failure();
  if (scanned->end() != segment.end) {
    // A patch ends the scan too, and then only the table knows the batches.
    return stretch ? beyond_repair(segment.file) : stretch.failure();
  }
  for (const StoredBatch& batch : scanned->batches) table.add(batch);
  const Status status = seal(segment, table);
  return status || status.failure().error_number == ENOSPC ? Status() : status;
}

std::vector<uint64_t> SegmentFile::bad_blocks(const Segment& segment, uint64_t first, size_t count) {
  const Blocks blocks = read(segment, first, count);
  std::vector<uint64_t> bad;
  for (size_t i = 0; i < count; ++i) {
    if (!is_readable(blocks.at(i), segment.salt, first + i)) bad.push_back(first + i);
  }
  return bad;
}

// If only the read failed, the same bytes are written, so a torn write does no harm.
Status SegmentFile::restore_blocks(const Segment& segment, uint64_t first, Bytes blocks,
                                   std::vector<uint64_t>& rewritten) {
  const Blocks found = read(segment, first, blocks.size() / kBlockBytes);
  for (size_t i = 0; i < found.count(); ++i) {
    const Bytes wanted = blocks.substr(i * kBlockBytes, kBlockBytes);
    if (found.view(i, 1) == wanted) continue;
    wanted.copy(found.at(i), kBlockBytes);
    if (Status status = file_->write(segment.file_offset(first + i), found.view(i, 1)); !status)
      return status;
    rewritten.push_back(first + i);
  }
  return rewritten.empty() ? Status() : file_->sync();
}

Status SegmentFile::write_patch(const Patch& patch) {
  CHECK(patch.segment.sealed() && patch.block > patch.segment.id && patch.block < patch.segment.end_block());
  return write(patch.segment, patch.block, patch.payload, BlockKind::kPatch);
}

}  // namespace metalog::wal
