#include "server/storage/log/block_cache.h"

#include <algorithm>
#include <cerrno>

#include "server/storage/log/segment_file.h"

namespace metalog::wal {
namespace {

// These count in reads of one block. A read of this many more blocks takes the disk as long as another.
constexpr size_t kBlocksPerRead = 16;
// A log that has just written will write again before a deep queue has drained.
constexpr Duration kWriteMemory = 50ms;
constexpr size_t kMaxLoadingBlocks = 16384;
// Reading ahead begins a wave when the disk has no more than the first left, and fills it up to the second.
constexpr size_t kFewUnreadBlocks = 192;
constexpr size_t kEnoughUnreadBlocks = 320;
constexpr uint64_t kMaxLoadBlocks = 32;
// A full cache drops a block for each that it loads, and the allocator is slow for this size.
constexpr size_t kMaxFreePayloads = 256;
constexpr size_t kMaxOpensAtOnce = 64;
constexpr size_t kFilesCompared = 2 * kMaxOpensAtOnce;  // So none is closed that has just been opened.

}  // namespace

BlockCache::BlockCache(Shared& shared, size_t capacity_bytes)
    : shared_(shared), capacity_blocks_(capacity_bytes / kBlockBytes) {}

Lookup BlockCache::get(uint64_t block, const char*& payload) {
  const auto found = lines_.find(block);
  if (found == lines_.end()) {
    if (shared_.catalog.find(block) == nullptr) return Lookup::kDamaged;
    // Past the bound the caller just asks again, after one of the loads that are ahead of it.
    if (lines_.size() - settled_.size() < kMaxLoadingBlocks) {
      ++unread_blocks_;
      lines_.emplace(block, missed_.insert(missed_.end(), {.block = block}));
    }
    return Lookup::kWait;
  }
  Line& line = *found->second;
  if (line.loading) return Lookup::kWait;
  if (line.used_round != shared_.rounds.current) {
    line.used_round = shared_.rounds.current;
    settled_.splice(settled_.end(), settled_, found->second);
  }
  payload = line.payload.get();
  return payload != nullptr ? Lookup::kReady : Lookup::kDamaged;
}

bool BlockCache::is_loading(uint64_t block) const {
  const auto found = lines_.find(block);
  return found != lines_.end() && found->second->loading;
}

bool BlockCache::read_failed(uint64_t block) const {
  const auto found = lines_.find(block);
  return found != lines_.end() && found->second->read_failed;
}

void BlockCache::forget_damage(uint64_t block) {
  const auto found = lines_.find(block);
  if (found == lines_.end() || found->second->loading || found->second->payload) return;
  settled_.erase(found->second);
  lines_.erase(found);
}

void BlockCache::clear() {
  drop(settled_);
  files_.clear();
  for (Wave& wave : waves_) wave.is_stale = true;
  opening_is_stale_ = opening_;
  ++shared_.rounds.loads_finished;  // Those who wait for more must ask for these blocks again.
}

void BlockCache::drop(Frames& frames) {
  for (const Line& line : frames) lines_.erase(line.block);
  frames.clear();
}

void BlockCache::poll(bool writing) {
  for (; is_overfull() && !shared_.rounds.is_recent(settled_.front().used_round); settled_.pop_front()) {
    Line& line = settled_.front();
    lines_.erase(line.block);
    if (line.payload && free_payloads_.size() < kMaxFreePayloads)
      free_payloads_.push_back(std::move(line.payload));
  }
  admit_ahead();
  if (!missed_.empty()) form_wave();
  if (writing) wrote_at_ = shared_.env.now;
  start_loads(shared_.env.now < wrote_at_ + kWriteMemory ? shared_.read_depth.get() : ReadDepth::kMost);
  if (!loads_.empty()) shared_.read_depth.note_held_back();
}

// On a disk that others keep busy it still gets as many blocks as they do.
void BlockCache::admit_ahead() {
  const size_t most =
      unread_blocks_ <= kFewUnreadBlocks ? kEnoughUnreadBlocks : unread_blocks_ + missed_.size();
  const char* payload = nullptr;
  while (!ahead_.empty() && unread_blocks_ < most) get(ahead_.extract(ahead_.begin()).value(), payload);
}

void BlockCache::form_wave() {
  const auto wave = waves_.insert(waves_.end(), {std::exchange(missed_, {})});
  wave->frames.sort([](const Line& a, const Line& b) { return a.block < b.block; });
  for (auto line = wave->frames.begin(); line != wave->frames.end(); ++line) {
    if (wave->loads_left > 0) {
      Load& load = loads_.back();
      if (line->block < std::min({load.segment.end_block(), load.first->block + kMaxLoadBlocks,
                                  load.last->block + kMaxGapBlocks + 2})) {
        load.last = line;
        ++load.count;
        continue;
      }
    }
    const Segment* segment = shared_.catalog.find(line->block);
    loads_.push_back(
        {wave, segment != nullptr ? *segment : Segment{}, line, line, shared_.pending_reads.begin()});
    ++wave->loads_left;
  }
}

void BlockCache::start_loads(size_t most_running) {
  for (; !loads_.empty() && running_ < most_running && !opening_; loads_.pop_front()) {
    const Load& load = loads_.front();
    const auto found = files_.find(load.segment.id);
    if (found != files_.end() && load.segment.end != 0) {
      found->second.last_use = ++file_uses_;
      start(load, found->second.file);
    } else {
      return open_files();
    }
  }
}

// In a large log nearly every scattered read is of another file, so one job opens those of many loads.
void BlockCache::open_files() {
  const auto openings = std::make_shared<std::vector<Opening>>(1, Opening{loads_.front().segment});
  const size_t count = std::min<size_t>(loads_.size(), 4 * kMaxOpensAtOnce);
  const size_t most = std::min(kMaxOpensAtOnce, shared_.options.open_segments / 4);
  for (size_t i = 0; i < count && openings->size() < most; ++i) {
    const Load& load = loads_[i];
    const auto is_same = [&](const Opening& opening) { return opening.segment.id == load.segment.id; };
    if (!files_.contains(load.segment.id) && std::ranges::none_of(*openings, is_same)) {
      openings->push_back({load.segment});
    }
  }
  // A sweep may have given the segment another file since the load was queued.
  for (Opening& opening : *openings) {
    if (const Segment* now = shared_.catalog.find(opening.segment.id)) opening.segment.file = now->file;
  }
  CHECK(!opening_);
  opening_ = true;
  Disk& disk = shared_.env.disk();
  disk.start_job(
      [&disk, openings] {
        for (Opening& opening : *openings) opening.file = open_segment(disk, opening.segment.file);
      },
      [this, openings] { on_opened(*openings); });
}

// If its file is missing, or its segment has been freed, the first load's blocks count as bad. The other
// loads get there in their turn.
void BlockCache::on_opened(const std::vector<Opening>& openings) {
  opening_ = false;
  if (std::exchange(opening_is_stale_, false)) return;
  for (const auto& [segment, file] : openings) {
    const bool is_first = &segment == &openings.front().segment;
    const Segment* now = shared_.catalog.find(segment.id);
    if (now != nullptr && now->file != segment.file) continue;
    if (file && segment.end != 0 && now != nullptr) {
      keep_open(segment.id, *file);
    } else if (is_first && !file && file.failure().error_number != ENOENT) {
      return shared_.fail(file.failure());
    } else if (is_first) {
      finish(loads_.front());
      loads_.pop_front();
    }
  }
}

void BlockCache::keep_open(SegmentId segment, std::shared_ptr<File> file) {
  if (files_.size() >= shared_.options.open_segments) {
    // The least recently used of a few, since there may be many thousands.
    auto next = files_.upper_bound(last_compared_);
    auto oldest = files_.end();
    for (size_t left = std::min(kFilesCompared, files_.size()); left > 0; --left, ++next) {
      if (next == files_.end()) next = files_.begin();
      if (oldest == files_.end() || next->second.last_use < oldest->second.last_use) oldest = next;
      last_compared_ = next->first;
    }
    files_.erase(oldest);
  }
  files_[segment] = {std::move(file), ++file_uses_};
}

void BlockCache::start(const Load& load, const std::shared_ptr<File>& file) {
  if (free_buffers_.empty()) free_buffers_.push_back(std::make_shared<Blocks>(kMaxLoadBlocks));
  const std::shared_ptr<Blocks> buffer = std::move(free_buffers_.back());
  free_buffers_.pop_back();
  CHECK(load.last->block - load.first->block < kMaxLoadBlocks && load.last->block < load.segment.end_block());
  const std::span<char> into = buffer->span(0, load.last->block - load.first->block + 1);
  const size_t cost = 1 + into.size() / kBlockBytes / kBlocksPerRead;
  running_ += cost;
  ++shared_.disk_reads;
  shared_.disk_read_bytes += into.size();
  // The callback holds the file, which may leave `files_` meanwhile.
  file->start_read(load.segment.file_offset(load.first->block), into,
                   [this, load, buffer, file, cost](const Status& status) {
                     running_ -= cost;
                     if (status) fill(load, *buffer);
                     for (auto line = load.first; line != std::next(load.last); ++line)
                       line->read_failed = !status && !status.failure().file.empty();
                     free_buffers_.push_back(buffer);
                     if (status || load.failures + 1 == kReadAttempts) return finish(load);
                     retry(load);
                   });
}

void BlockCache::retry(Load load) {
  shared_.pending_reads.end(std::exchange(load.id, shared_.pending_reads.begin()));
  ++load.failures;
  loads_.push_back(load);
}

void BlockCache::fill(const Load& load, const Blocks& buffer) {
  for (auto line = load.first; line != std::next(load.last); ++line) {
    const char* block = buffer.at(line->block - load.first->block);
    if (!is_readable(block, load.segment.salt, line->block)) continue;
    if (free_payloads_.empty())
      free_payloads_.push_back(std::make_unique_for_overwrite<char[]>(kPayloadBytes));
    line->payload = std::move(free_payloads_.back());
    free_payloads_.pop_back();
    std::memcpy(line->payload.get(), block, kPayloadBytes);
  }
}

// Callers hear once for a whole wave, since each time they ask for everything again.
void BlockCache::finish(const Load& load) {
  CHECK(load.wave->loads_left > 0 && load.count <= unread_blocks_);
  unread_blocks_ -= load.count;
  shared_.pending_reads.end(load.id);
  if (--load.wave->loads_left > 0) return;
  if (load.wave->is_stale) drop(load.wave->frames);
  for (Line& line : load.wave->frames) {
    line.loading = false;
    line.used_round = shared_.rounds.current;
  }
  settled_.splice(settled_.end(), load.wave->frames);
  waves_.erase(load.wave);
  ++shared_.rounds.loads_finished;
}

void BlockCache::describe(Health& health) const {
  health.counter("log_disk_reads_total", "Reads of the log that went to disk.", shared_.disk_reads);
  health.counter("log_disk_read_bytes_total", "Bytes in those reads.", shared_.disk_read_bytes);
  health.gauge("log_cache_bytes", "Older blocks of the log in memory.", settled_.size() * kBlockBytes);
}

}  // namespace metalog::wal
