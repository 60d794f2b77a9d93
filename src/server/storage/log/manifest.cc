#include "server/storage/log/manifest.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>

#include "common/actor/small_file.h"
#include "common/wire/codec.h"

namespace metalog::wal {
namespace {

constexpr std::array kCopies = {"manifest-a", "manifest-b"};

Status write_copy(Disk& disk, const std::string& name, std::string bytes) {
  auto file = disk.open(name, {.create = true});
  if (!file) return file.failure();
  const auto size = (*file)->size();
  if (!size) return size.failure();
  const bool grows = bytes.size() > *size;
  if (grows) bytes.resize(std::max(kBlockBytes, std::bit_ceil(bytes.size())));
  bytes.resize(bytes.size() + -bytes.size() % kBlockBytes);  // Only a whole block overwrites a bad sector.
  if (Status status = (*file)->write(0, bytes); !status) return status;
  if (Status status = (*file)->sync(); !status) return status;
  return disk.sync_folder();
}

// A full disk may cost the spare copy, but must not leave it stale, or stop segments from being freed.
Status write_spare_copy(Disk& disk, const std::string& name, const std::string& bytes) {
  Status status = write_copy(disk, name, bytes);
  if (status || status.failure().error_number != ENOSPC) return status;
  status = disk.remove(name);
  if (!status && status.failure().error_number != ENOENT) return status;
  return disk.sync_folder();
}

// Empty if it is missing.
Result<std::string> read_copy(Disk& disk, const std::string& name) {
  Result<std::string> bytes = read_whole_file(disk, name);
  if (!bytes && bytes.failure().error_number == ENOENT) return std::string();
  return bytes;
}

bool is_well_formed(const ShardLayout& shard, const std::vector<Segment>& segments) {
  Offset end = shard.begin;
  for (const Portion& portion : shard.portions) {
    if (portion.end <= end || !std::ranges::binary_search(segments, portion.segment, {}, &Segment::id))
      return false;
    end = portion.end;
  }
  return shard.durable == end;
}

}  // namespace

std::optional<Manifest> parse_manifest(Bytes content) {
  auto manifest = decode<Manifest>(content);
  const std::string no_notes = encoded(Manifest().notes);
  for (const std::string& rest : {no_notes, encoded(kNoPurgeMark) + encoded(uint64_t{0}) + no_notes}) {
    if (!manifest) manifest = decode<Manifest>(std::string(content) + rest);
  }
  if (!manifest) return std::nullopt;
  uint64_t next_block = 0;
  for (const Segment& segment : manifest->segments) {
    if (segment.id < next_block || segment.id >= block_of(segment.end) || segment.end > manifest->position ||
        segment.table_bytes > 2 * (segment.end - segment.begin()) + kBlockBytes) {
      return std::nullopt;
    }
    next_block = segment.end_block();
  }
  size_t next_shard = 0;
  for (const ShardLayout& shard : manifest->shards) {
    if (shard.shard < next_shard || !is_well_formed(shard, manifest->segments)) return std::nullopt;
    next_shard = shard.shard + 1;
  }
  return manifest;
}

Status save_manifest(Disk& disk, ClusterId cluster, const Manifest& manifest) {
  const std::string bytes = wrap(Magic::kManifest, cluster, encoded(manifest));
  if (Status status = write_copy(disk, kCopies[0], bytes); !status) return status;
  return write_spare_copy(disk, kCopies[1], bytes);
}

Result<std::optional<Manifest>> load_manifest(Disk& disk, ClusterId cluster, bool* had_room) {
  // A copy that can't be read may be sound, so that is no reason to go on without one.
  Result<std::optional<Manifest>> none;
  std::optional<Manifest> newest;
  size_t used_copy = 0;
  std::string used;
  for (size_t copy = 0; copy < kCopies.size(); ++copy) {
    const Result<std::string> bytes = read_copy(disk, kCopies[copy]);
    if (!bytes) {
      none = bytes.failure();
      continue;
    }
    const Result<Bytes> content = unwrap(Magic::kManifest, cluster, *bytes);
    if (!content && content.failure().error_number == EPROTO) return content.failure();
    std::optional<Manifest> manifest = content ? parse_manifest(*content) : std::nullopt;
    // An old copy that was put back must not replace the newer one.
    if (!manifest || (newest && manifest->position <= newest->position)) continue;
    newest = std::move(manifest);
    used_copy = copy;
    used = wrap(Magic::kManifest, cluster, *content);
  }
  if (!newest) return none;
  // It may read back without being durable. Writing the same bytes again can't tear it.
  if (Status status = write_copy(disk, kCopies[used_copy], used); !status) {
    if (had_room == nullptr || status.failure().error_number != ENOSPC) return status.failure();
    *had_room = false;
    return newest;
  }
  if (Status status = write_spare_copy(disk, kCopies[1 - used_copy], used); !status) return status.failure();
  return newest;
}

std::vector<Segment> take_unused(Manifest& manifest, SegmentId open) {
  std::vector<SegmentId> used;
  for (const ShardLayout& shard : manifest.shards) {
    for (const Portion& portion : shard.portions) used.push_back(portion.segment);
  }
  std::ranges::sort(used);
  std::vector<Segment> kept;
  std::vector<Segment> unused;
  for (const Segment& segment : manifest.segments) {
    (segment.id >= open || std::ranges::binary_search(used, segment.id) ? kept : unused).push_back(segment);
  }
  manifest.segments = std::move(kept);
  return unused;
}

}  // namespace metalog::wal
