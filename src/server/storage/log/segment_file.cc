#include "server/storage/log/segment_file.h"

#include <cerrno>

#include "common/base/text.h"
#include "server/storage/log/packed_file.h"
#include "server/storage/log/table_copy.h"

namespace metalog::wal {
namespace {

constexpr uint64_t kStepBlocks = kMiB / kBlockBytes;
constexpr uint64_t kMostBlocksInSector = 64;  // Of a packed file.

bool needs_neighbours(const Status& status) { return !status && status.failure().error_number == EAGAIN; }

bool is_absent(const Result<std::shared_ptr<File>>& file) {
  return !file && file.failure().error_number == ENOENT;
}

// The patches are for blocks in a row. The last of a packed segment may share its sector with the table.
Status write_row(Disk& disk, ClusterId cluster, File& file, std::span<const Patch> row) {
  const Segment& segment = row.front().segment;
  const uint64_t first = row.front().block;
  const auto write_with = [&](Bytes table) {
    Blocks blocks = Blocks::zeros(row.size() + blocks_for(table.size()));
    for (size_t i = 0; i < row.size(); ++i) row[i].payload->copy(blocks.at(i), kPayloadBytes);
    if (!table.empty()) blocks.put(row.size() * kPayloadBytes, table);
    for (size_t i = 0; i < blocks.count(); ++i)
      sign_block(blocks.at(i), segment.salt, first + i,
                 i < row.size() ? BlockKind::kPatch : BlockKind::kTable);
    return file.write(segment.file_offset(first), blocks.view(0, blocks.count()));
  };
  Status status = write_with({});
  if (!needs_neighbours(status) || first + row.size() < segment.end_block()) return status;
  const auto table = load_table_copy(disk, cluster, segment);
  return table ? write_with(table->encode(segment).view()) : Status(beyond_repair(segment.file));
}

}  // namespace

Failure beyond_repair(FileId file) {
  return {text(file_name(file), " is damaged beyond repair"), EBADMSG, file_name(file)};
}

Failure missing(const std::string& file) { return {text(file, " is missing"), ENOENT, file}; }

// Only a boot without a manifest asks what a segment follows, and that couldn't have read this one anyway.
void make_lost_header(char* block, ClusterId cluster, const Segment& segment) {
  write_segment_header(block, cluster, {segment.id, segment.salt, segment.id * kPayloadBytes});
}

Result<std::shared_ptr<File>> open_segment(Disk& disk, FileId id) {
  auto file = disk.open(file_name(id), {.direct = true});
  if (file && is_packed(id)) return open_packed(*file, id);
  return is_absent(file) ? disk.open(file_name(id, kMendingPrefix), {.direct = true}) : file;
}

// The name of a lost file stays free, so that the file can be put back, and so that a boot knows of the loss.
Status write_patches(Disk& disk, ClusterId cluster, std::span<const Patch> patches,
                     std::set<uint64_t>& still_bad) {
  const Segment segment = patches.front().segment;
  CHECK(segment.sealed() && patches.front().block > segment.id && patches.back().block < segment.end_block());
  auto file = open_segment(disk, segment.file);
  if (is_absent(file))
    file = disk.open(file_name(segment.file, kMendingPrefix), {.create = true, .direct = true});
  if (!file) return file.failure();
  const size_t longest = is_packed(segment.file) ? patches.size() : kStepBlocks;
  for (size_t count = 0; !patches.empty(); patches = patches.subspan(count)) {
    const uint64_t first = patches.front().block;
    count = 1;
    while (count < std::min(longest, patches.size()) && patches[count].block == first + count) ++count;
    Status status = write_row(disk, cluster, **file, patches.first(count));
    if (status) continue;
    if (!needs_neighbours(status)) return status;
    auto reader = SegmentFile::open(disk, segment.file);
    if (!reader) return reader.failure();
    const uint64_t from = first - std::min(kMostBlocksInSector, first - segment.id - 1);
    const uint64_t end = std::min(first + count + kMostBlocksInSector, segment.end_block());
    for (const uint64_t block : reader->bad_blocks(segment, from, end - from)) still_bad.insert(block);
    for (const Patch& patch : patches.first(count)) still_bad.insert(patch.block);
  }
  if (Status status = (*file)->sync(); !status) return status;
  // The file may be new, and a peer may give up its own copy once these blocks have been read back.
  return disk.sync_folder();
}

Result<SegmentFile> SegmentFile::open(Disk& disk, FileId id) {
  auto file = open_segment(disk, id);
  if (is_absent(file)) return SegmentFile(disk, nullptr);
  if (!file) return file.failure();
  return SegmentFile(disk, *file);
}

Status SegmentFile::read_one(const Segment& segment, uint64_t block, char* into) {
  if (file_) return read_block(*file_, segment.file_offset(block), into);
  std::memset(into, 0, kBlockBytes);
  return {};
}

Blocks SegmentFile::read(const Segment& segment, uint64_t first, size_t count) {
  Blocks blocks(count);
  if (file_ && file_->read(segment.file_offset(first), blocks.span(0, count))) return blocks;
  for (size_t i = 0; i < count; ++i) std::ignore = read_one(segment, first + i, blocks.at(i));
  return blocks;
}

Result<SegmentFile::Stretch> SegmentFile::read_stretch(const Segment& segment, uint64_t first, uint64_t end,
                                                       BlockKind kind) {
  if (!file_) return Stretch();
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
        stretch.has_last = true;
      } else {
        stretch.bad_block = first + i;
      }
      return stretch;
    }
  }
  return stretch;
}

Status SegmentFile::write(const Segment& segment, uint64_t first, Bytes payloads, BlockKind kind) {
  if (!file_) return missing(file_name(segment.file));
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

Result<Scan> SegmentFile::scan(const Segment& segment, uint64_t from, uint64_t end_block,
                               const FoundDrafts& drafts) {
  Result<Stretch> stretch = read_stretch(segment, block_of(from), end_block, BlockKind::kData);
  if (!stretch) return stretch.failure();
  auto& [payloads, bad_block, has_last] = *stretch;
  Scan scan{.is_closed = has_last};
  if (const Bytes draft = bad_block ? drafts.find(segment.salt, *bad_block) : Bytes(); !draft.empty()) {
    scan.draft = {*bad_block, std::string(draft)};
    payloads.append(draft);
  }
  parse_batches(payloads.view().substr(std::min<size_t>(from % kPayloadBytes, payloads.size())), from,
                [&](const StoredBatch& batch) { scan.batches.push_back(batch); });
  return scan;
}

Status SegmentFile::write_draft(const Segment& segment, const PlacedDraft& draft) {
  return write(segment, draft.block, draft.payload, BlockKind::kLast);
}

Status SegmentFile::harden(const Segment& segment, uint64_t first_block) {
  if (!file_) return missing(file_name(segment.file));
  if (first_block >= segment.end_block()) return {};
  const size_t count = std::min(kMaxUnsyncedBlocks, segment.end_block() - first_block);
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
  if (!file_) return {};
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
  const auto found = header(cluster);
  if (!found && found.failure().error_number == EPROTO) return found.failure();
  // A file that can't be read at either end needs replacing, not patches.
  if (!found && !found.failure().file.empty() && !stretch) return stretch.failure();
  if (auto copy = load_table_copy(*disk_, cluster, segment)) {
    table = std::move(*copy);
  } else if (Status status = rebuild_table(segment, table); !status) {
    return stretch ? status : stretch.failure();
  }
  const Status status = file_ ? seal(segment, table) : Status();
  return status || needs_neighbours(status) || status.failure().error_number == ENOSPC ? Status() : status;
}

Status SegmentFile::rebuild_table(const Segment& segment, BatchTable& table) {
  if (is_absent(disk_->open(file_name(segment.file), {}))) return missing(file_name(segment.file));
  const auto scanned = scan(segment, segment.begin(), segment.end_block(), {});
  if (!scanned) return scanned.failure();
  // A patch ends the scan too, and then only the table knows the batches.
  if (scanned->end() != segment.end) return beyond_repair(segment.file);
  for (const StoredBatch& batch : scanned->batches) table.add(batch);
  return {};
}

Status SegmentFile::check_tables(const Segment& segment, ClusterId cluster) {
  BatchTable table;
  if (Status status = load_table(segment, cluster, table); !status) return status;
  return load_table_copy(*disk_, cluster, segment) ? Status()
                                                   : save_table_copy(*disk_, cluster, segment, table);
}

std::vector<uint64_t> SegmentFile::bad_blocks(const Segment& segment, uint64_t first, size_t count) {
  std::vector<uint64_t> bad;
  for (const uint64_t end = first + count; first < end; first += kStepBlocks) {
    const Blocks blocks = read(segment, first, std::min(kStepBlocks, end - first));
    for (size_t i = 0; i < blocks.count(); ++i) {
      if (!is_readable(blocks.at(i), segment.salt, first + i)) bad.push_back(first + i);
    }
  }
  return bad;
}

// If only the read failed, the same bytes are written, so a torn write does no harm.
Status SegmentFile::restore_blocks(const Segment& segment, uint64_t first, Bytes blocks,
                                   std::vector<uint64_t>& rewritten) {
  if (!file_) return missing(file_name(segment.file));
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

Status SegmentFile::finish_mending(const Segment& segment, ClusterId cluster,
                                   const std::function<Status()>& pack) {
  const std::string name = file_name(segment.file);
  if (!is_absent(disk_->open(name, {}))) return {};
  if (!file_) return missing(name);
  const Blocks header(1);
  make_lost_header(header.at(0), cluster, segment);
  Status status = file_->write(0, header.view(0, 1));
  if (status) status = check_tables(segment, cluster);
  if (status) status = file_->sync();
  const std::string mended = file_name(segment.file, kMendingPrefix);
  if (status)
    status = is_packed(segment.file) && pack() ? disk_->remove(mended) : disk_->rename(mended, name);
  return status ? disk_->sync_folder() : status;
}

}  // namespace metalog::wal
