#include "server/storage/log/warm_tail.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "server/storage/log/segment_file.h"

namespace metalog::wal {
namespace {

constexpr uint64_t kPieceBlocks = 4 * kMiB / kBlockBytes;
// Other jobs, which open files and load tables, still find a thread.
constexpr size_t kMaxLoading = 2;

}  // namespace

WarmTail::WarmTail(Shared& shared) : shared_(shared) {
  uint64_t room_blocks = shared.recent_bytes / kBlockBytes;
  for (const Segment& segment : boost::adaptors::reverse(shared.catalog.all())) {
    for (uint64_t end = segment.end_block(); end > segment.id + 1 && room_blocks > 0;) {
      const uint64_t count = std::min({kPieceBlocks, room_blocks, end - segment.id - 1});
      end -= count;
      room_blocks -= count;
      pieces_.push_back({segment, end, count});
      size_bytes_ += count * kBlockBytes;
    }
  }
}

const char* WarmTail::find(uint64_t block) const {
  const auto piece =
      std::ranges::partition_point(pieces_, [&](const Piece& each) { return each.first > block; });
  if (piece == pieces_.end() || !piece->contents) return nullptr;
  const uint64_t index = block - piece->first;
  return index < piece->count && piece->contents->sound[index] ? piece->contents->blocks.at(index) : nullptr;
}

void WarmTail::clear() {
  // Giving many pages back is slow.
  const auto pieces = std::make_shared<std::vector<Piece>>(std::exchange(pieces_, {}));
  shared_.env.disk().start_job([pieces] { pieces->clear(); }, [] {});
  size_bytes_ = 0;
}

void WarmTail::poll(uint64_t written_bytes) {
  for (const auto& left : std::exchange(leaving_, {})) shared_.give_back(std::move(left->blocks));
  for (; !pieces_.empty() && size_bytes_ + written_bytes > shared_.recent_bytes; pieces_.pop_back()) {
    size_bytes_ -= pieces_.back().count * kBlockBytes;
    if (pieces_.back().contents) leaving_.push_back(std::move(pieces_.back().contents));
  }
  while (started_ < pieces_.size() && loading_ < kMaxLoading) load(started_++);
}

// Whatever fails here is left to the block cache, which knows what to do about it.
void WarmTail::load(size_t index) {
  ++loading_;
  Disk& disk = shared_.env.disk();
  const auto contents = std::make_shared<Contents>();
  disk.start_job(
      [&disk, contents, piece = pieces_[index]] {
        contents->sound.resize(piece.count);
        auto file = SegmentFile::open(disk, piece.segment.file);
        if (!file) return;
        contents->blocks = file->read(piece.segment, piece.first, piece.count);
        for (size_t i = 0; i < piece.count; ++i) {
          contents->sound[i] = is_readable(contents->blocks.at(i), piece.segment.salt, piece.first + i);
        }
      },
      [this, contents, index] {
        --loading_;
        if (index < pieces_.size()) pieces_[index].contents = contents;
      });
}

void WarmTail::describe(Health& health) const {
  health.gauge("log_warm_bytes", "Memory for the part of the log that was newest at the boot.", size_bytes_);
}

}  // namespace metalog::wal
