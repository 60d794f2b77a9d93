#include "server/storage/log/segment_copy.h"

#include <array>

#include "server/storage/log/inventory.h"

namespace metalog::wal {
namespace {

constexpr const char* kUnfinishedName = "redacted-segment";
constexpr uint64_t kStepBlocks = kMiB / kBlockBytes;
// A segment is packed if that frees this part of it.
constexpr uint64_t kLeastGainPart = 32;

uint64_t header_position(const StoredBatch& batch) {
  std::array<char, kMaxBatchHeaderBytes> header;
  return batch.position - (write_batch_header(header.data(), batch) - header.data());
}

Location range(uint64_t begin, uint64_t end) {
  CHECK(begin <= end && end - begin <= UINT32_MAX);
  return {begin, static_cast<uint32_t>(end - begin)};
}

// Released batches stay, since a reader may still be waiting for one, and their segment goes soon anyway.
bool is_kept(const StoredBatch& batch, const Segment& segment, const Layout& layout) {
  return batch.first < layout.span(batch.shard).begin || layout.is_live(batch, segment.id);
}

// A packed file may have been mended into a whole one, which keeps its name.
uint64_t present_bytes(Disk& disk, const Segment& segment) {
  const auto file = disk.open(file_name(segment.file), {});
  const Result<uint64_t> size = file ? (*file)->size() : file.failure();
  return size ? std::min(*size, segment.size_bytes()) : segment.stored_bytes();
}

}  // namespace

void SegmentCopy::read_more(SegmentFile& file) {
  const uint64_t first = segment_.id + 1 + kinds_.size();
  const Blocks blocks = file.read(segment_, first, std::min(kStepBlocks, segment_.end_block() - first));
  payloads_.reserve(segment_.size_bytes());
  for (size_t i = 0; i < blocks.count(); ++i) {
    const std::optional<BlockKind> kind = readable_kind(blocks.at(i), segment_.salt, first + i);
    if (!kind) bad_blocks_.push_back(first + i);
    kinds_.push_back(kind.value_or(BlockKind::kData));
    payloads_.append(blocks.at(i), kPayloadBytes);
  }
}

Bytes SegmentCopy::view(Location location) const {
  return Bytes(payloads_).substr(location.position - segment_.begin(), location.size_bytes);
}

bool SegmentCopy::has_patch(Location location) const {
  for (uint64_t block = block_of(location.position); block < blocks_for(end_of(location)); ++block) {
    if (kinds_[block - segment_.id - 1] == BlockKind::kPatch) return true;
  }
  return false;
}

// Calls come by rising position.
void SegmentCopy::replace(uint64_t position, Bytes bytes) {
  const Location location = range(position, position + bytes.size());
  for (uint64_t block = block_of(position); !bytes.empty() && block < blocks_for(end_of(location)); ++block) {
    const Location part = part_in(block, location);
    const Bytes wanted = bytes.substr(part.position - position, part.size_bytes);
    if (view(part) == wanted) continue;
    wanted.copy(&payloads_[part.position - segment_.begin()], wanted.size());
    if (changed_blocks_.empty() || changed_blocks_.back() < block) changed_blocks_.push_back(block);
  }
}

// Superseded batches keep their headers, since a damaged table is rebuilt from those. That can't be done
// across a patch, and what follows one might only look like a header.
void SegmentCopy::clear_gap(uint64_t begin, uint64_t end) {
  if (begin >= end) return;
  const Location gap = range(begin, end);
  std::string cleared(gap.size_bytes, '\0');
  if (begin < segment_.end && !has_patch(gap)) {
    parse_batches(view(gap), begin, [&](const StoredBatch& batch) {
      const Location header = range(header_position(batch), batch.position);
      view(header).copy(&cleared[header.position - begin], header.size_bytes);
    });
  }
  replace(begin, cleared);
}

void SegmentCopy::redact(const BatchTable& table, const Log::Redactor& redactor) {
  CHECK(is_read() && bad_blocks_.empty());
  uint64_t end = segment_.begin();
  std::string redacted;
  for (const StoredBatch& stored : table.by_position()) {
    clear_gap(end, header_position(stored));
    const Batch batch{stored.shard, stored.epoch, stored.first, stored.count, view(stored.location())};
    // A patch has zeros in place of the batches that were dead by then, so the rest of those can't be parsed.
    if (!redactor(batch, redacted))
      redacted.assign(has_patch(stored.location()) ? stored.size_bytes : 0, '\0');
    CHECK(redacted.empty() || redacted.size() == stored.size_bytes);
    replace(stored.position, redacted);
    end = end_of(stored.location());
  }
  clear_gap(end, segment_.end_block() * kPayloadBytes);
}

bool SegmentCopy::is_worth_packing(Disk& disk, const BatchTable& table, const Layout& layout) const {
  GrainMap grains(segment_);
  bool has_dropped = false;
  table.for_each([&](const StoredBatch& batch) {
    if (is_kept(batch, segment_, layout)) return grains.keep(batch.location());
    has_dropped = true;
  });
  if (!has_dropped) return false;
  const uint64_t present = present_bytes(disk, segment_);
  return grains.packed_blocks() * kBlockBytes < present - present / kLeastGainPart;
}

void SegmentCopy::pack(const BatchTable& table, const Layout& layout) {
  keep_only(table, [&](const StoredBatch& batch) { return is_kept(batch, segment_, layout); });
}

Status SegmentCopy::pack_mended(Disk& disk, ClusterId cluster, const Segment& segment, SegmentFile& mended) {
  SegmentCopy copy(segment);
  while (!copy.is_read()) copy.read_more(mended);
  if (!copy.bad_blocks_.empty()) return beyond_repair(segment.file);
  BatchTable table;
  Status status = mended.load_table(segment, cluster, table);
  if (!status) return status;
  copy.keep_only(table, [&](const StoredBatch& batch) {
    return copy.view(batch.location()).find_first_not_of('\0') != Bytes::npos;
  });
  while (status && copy.unwritten_bytes() > 0) status = copy.write_more(disk, cluster, mended, segment.file);
  if (!status) std::ignore = remove_unfinished(disk);
  return status;
}

void SegmentCopy::keep_only(const BatchTable& table,
                            const std::function<bool(const StoredBatch&)>& is_wanted) {
  CHECK(is_read() && bad_blocks_.empty());
  GrainMap& grains = grains_.emplace(segment_);
  uint64_t end = segment_.begin();
  const auto clear_until = [&](uint64_t position) {
    replace(end, std::string(range(end, position).size_bytes, '\0'));
  };
  for (const StoredBatch& batch : table.by_position()) {
    if (!is_wanted(batch)) continue;
    const Location kept = batch.location();
    clear_until(kept.position);
    grains.keep(kept);
    end = end_of(kept);
  }
  clear_until(segment_.end_block() * kPayloadBytes);
  std::ranges::fill(kinds_, BlockKind::kPatch);
  stored_bytes_ = grains.packed_blocks() * kBlockBytes;
}

Status SegmentCopy::write_more(Disk& disk, ClusterId cluster, SegmentFile& original, FileId target) {
  const uint64_t first = segment_.id + written_blocks_;
  const uint64_t count = std::min(kStepBlocks, unwritten_bytes() / kBlockBytes);
  const Blocks blocks(count);
  for (uint64_t block = first; block < first + count; ++block) {
    char* to = blocks.at(block - first);
    if (block == segment_.id) {
      if (!original.read_one(segment_, block, to)) make_lost_header(to, cluster, segment_);
    } else if (block >= segment_.end_block()) {
      if (Status status = original.read_one(segment_, block, to); !status) return status;
    } else {
      payload(block).copy(to, kPayloadBytes);
      sign_block(to, segment_.salt, block, kinds_[block - segment_.id - 1]);
    }
  }
  if (Status status = written_blocks_ == 0 ? remove_unfinished(disk) : Status(); !status) return status;
  auto file = disk.open(kUnfinishedName, {.create = written_blocks_ == 0, .direct = true});
  if (file && grains_) {
    if (Status status = written_blocks_ == 0 ? grains_->write(**file, target) : Status(); !status)
      return status;
    // A mended file may need less than its name says, and than it counts for.
    const bool is_short =
        written_blocks_ == 0 && target == segment_.file && stored_bytes_ < segment_.stored_bytes();
    if (Status status = is_short ? (*file)->resize(segment_.stored_bytes()) : Status(); !status)
      return status;
    file = grains_->view_of(*file);
  }
  if (!file) return file.failure();
  if (Status status = (*file)->write(segment_.file_offset(first), blocks.view(0, count)); !status)
    return status;
  if (Status status = (*file)->sync(); !status) return status;
  written_blocks_ += count;
  if (unwritten_bytes() > 0) return {};
  if (Status status = disk.rename(kUnfinishedName, file_name(target)); !status) return status;
  Status synced = disk.sync_folder();
  if (!synced) std::ignore = disk.remove(file_name(target));
  return synced;
}

Status SegmentCopy::remove_unfinished(Disk& disk) { return remove_if_present(disk, kUnfinishedName); }

}  // namespace metalog::wal
