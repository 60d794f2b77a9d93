#include "server/storage/log/bulk_copy.h"

#include "server/storage/log/segment_file.h"

namespace metalog::wal {
namespace {

// A job has one read in flight, so short ones are better left to the cache, which has many.
constexpr uint64_t kLeastBlocks = 8;
constexpr uint64_t kMostBlocks = 64;  // The log's next sync may have to wait for them.

// One read, and the copies that it serves.
struct Stretch {
  Segment segment;
  uint64_t first_block = 0;
  uint64_t end_block = 0;
  std::vector<Log::Copy*> copies;
};

std::vector<Stretch> plan(const Catalog& catalog, std::span<Log::Copy* const> copies) {
  std::vector<Stretch> stretches;
  for (Log::Copy* copy : copies) {
    const uint64_t first = block_of(copy->location.position);
    const uint64_t end = blocks_for(end_of(copy->location));
    const auto fits = [&](const Stretch& stretch) {
      return first < stretch.end_block + kLeastBlocks &&
             end <= std::min(stretch.first_block + kMostBlocks, stretch.segment.end_block());
    };
    if (stretches.empty() || !fits(stretches.back())) {
      const Segment* segment = catalog.find(first);
      if (segment == nullptr || !fits(stretches.emplace_back(Stretch{*segment, first, first}))) continue;
    }
    stretches.back().end_block = std::max(stretches.back().end_block, end);
    stretches.back().copies.push_back(copy);
  }
  std::erase_if(stretches,
                [](const Stretch& each) { return each.end_block - each.first_block < kLeastBlocks; });
  return stretches;
}

void copy_out(const Stretch& stretch, const Blocks& blocks) {
  uint64_t sound_block = 0;  // The last that was checked.
  for (Log::Copy* copy : stretch.copies) {
    const Location location = copy->location;
    for (uint64_t block = block_of(location.position); block < blocks_for(end_of(location)); ++block) {
      const char* payload = blocks.at(block - stretch.first_block);
      if (std::exchange(sound_block, block) != block && !is_readable(payload, stretch.segment.salt, block))
        return;
      const Location part = part_in(block, location);
      std::memcpy(copy->to + (part.position - location.position), payload + part.position % kPayloadBytes,
                  part.size_bytes);
    }
    copy->is_done = true;
  }
}

void read(Disk& disk, const std::vector<Stretch>& stretches) {
  const Blocks blocks(kMostBlocks);
  Result<std::shared_ptr<File>> file;
  for (const Stretch* previous = nullptr; const Stretch& stretch : stretches) {
    if (previous == nullptr || previous->segment.id != stretch.segment.id)
      file = open_segment(disk, stretch.segment.file);
    previous = &stretch;
    const std::span<char> into = blocks.span(0, stretch.end_block - stretch.first_block);
    if (!file || !(*file)->read(stretch.segment.file_offset(stretch.first_block), into)) return;
    copy_out(stretch, blocks);
  }
}

}  // namespace

bool start_bulk_copy(Shared& shared, std::span<Log::Copy* const> copies, std::function<void()> done) {
  std::vector<Stretch> stretches = plan(shared.catalog, copies);
  if (stretches.empty()) return false;
  shared.disk_reads += stretches.size();
  for (const Stretch& each : stretches)
    shared.disk_read_bytes += (each.end_block - each.first_block) * kBlockBytes;
  Disk& disk = shared.env.disk();
  disk.start_job([&disk, stretches = std::move(stretches)] { read(disk, stretches); }, std::move(done));
  return true;
}

}  // namespace metalog::wal
