#include "storage/log/writer.h"

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/memory.h"
#include "storage/log/segment_file.h"

namespace metalog::wal {
namespace {

constexpr size_t kMaxWriteDepth = 4;
constexpr size_t kMaxWriteBlocks = kMaxUnsyncedBlocks / kMaxWriteDepth;
// Less than this waits for the write in flight, and so gathers more.
constexpr size_t kOverlapBytes = 128 * kKiB;
// A slower log pads its blocks at once: it takes little room anyway, and its callers want low latency.
constexpr uint64_t kBusyBytesPerSecond = 1536 * kKiB;
// A busy log pads at once only while padding stays within one part in this many.
constexpr size_t kPaddingShare = 12;
constexpr size_t kHugePageBlocks = 2 * kMiB / kBlockBytes;

}  // namespace

Writer::Writer(Shared& shared, DiskSpace& space, SegmentId next_segment)
    : shared_(shared), space_(space), next_segment_(next_segment), end_position_(shared.durable_position) {}

SegmentId Writer::append(StoredBatch& batch, Bytes entries) {
  std::array<char, kMaxBatchHeaderBytes> buffer;
  const Bytes header(buffer.data(), write_batch_header(buffer.data(), batch));
  const size_t size = header.size() + entries.size();
  if (images_.empty() || blocks_for(images_.back()->used + size) > images_.back()->capacity_blocks)
    roll(size);

  Image& image = *images_.back();
  if (blocks_for(image.used + size) > blocks_for(image.used)) last_block_began_ = shared_.env.now;
  CHECK(blocks_for(image.used + size) <= image.capacity_blocks);
  image.blocks.put(image.used, header);
  image.blocks.put(image.used + header.size(), entries);
  image.used += size;
  end_position_ = image.segment.id * kPayloadBytes + image.used;
  batch.position = end_position_ - entries.size();
  image.table->add(batch);

  unsynced_.push_back({end_position_, batch.end(), static_cast<uint32_t>(size), batch.shard});
  unsynced_bytes_ += size;
  padding_credit_bytes_ = std::min(padding_credit_bytes_ + size / kPaddingShare, 4 * kBlockBytes);
  space_.on_append(size);
  return image.segment.id;
}

void Writer::roll(size_t needed_bytes) {
  if (!images_.empty()) {
    pad(*images_.back());
    next_segment_ = blocks_for(end_position_);
  }
  CHECK(next_segment_ >= blocks_for(end_position_));  // Positions never repeat.
  Image& image = *images_.emplace_back(std::make_unique<Image>());
  image.segment = {.id = next_segment_, .salt = shared_.env.random.next() | 1};
  image.capacity_blocks = std::max(space_.begin_segment() / kBlockBytes, 1 + blocks_for(needed_bytes));
  image.populated = free_blocks_.count() >= image.capacity_blocks;
  image.blocks = image.populated ? std::move(free_blocks_) : Blocks(image.capacity_blocks);
  write_segment_header(image.blocks.at(0), shared_.env.cluster,
                       {image.segment.id, image.segment.salt, end_position_});
  image.table = std::make_shared<BatchTable>();
  shared_.tables[image.segment.id] = {image.table};
}

void Writer::pad(Image& image) {
  const size_t padding = image.blocks.pad(image.used) - image.used;
  image.used += padding;
  padding_credit_bytes_ -= std::min(padding_credit_bytes_, padding);
  space_.on_padding(padding);
}

void Writer::disown(ShardId shard, Offset end) {
  for (Unsynced& batch : unsynced_) batch.disowned |= batch.shard == shard && batch.end > end;
}

uint64_t Writer::salt(SegmentId segment) const {
  for (const auto& image : images_) {
    if (image->segment.id == segment) return image->segment.salt;
  }
  return 0;
}

Time Writer::poll() {
  drop_old_images();
  prepare_memory();
  if (shared_.env.now >= retry_at_) {
    retry_at_ = kNever;
    for (Write& write : writes_) {
      if (write.state == Write::State::kRefused) start(write);
    }
  }
  return std::min(start_writes(), retry_at_);
}

Time Writer::start_writes() {
  const size_t depth = std::clamp<size_t>(shared_.options.write_depth, 1, kMaxWriteDepth);
  for (size_t i = open_; i < images_.size(); ++i) {
    Image& image = *images_[i];
    const bool is_newest = i + 1 == images_.size();
    while (image.used > image.started_blocks * kPayloadBytes) {
      const size_t waiting_bytes = image.used - image.started_blocks * kPayloadBytes;
      if (writes_.size() >= depth) return kNever;
      if (is_newest && !writes_.empty() && waiting_bytes < kOverlapBytes) return kNever;
      if (pad_due(image) <= shared_.env.now) pad(image);
      if (image.used / kPayloadBytes <= std::max<size_t>(1, image.started_blocks)) return pad_due(image);
      if (!start_next_write(image)) return kNever;
    }
  }
  return kNever;
}

// A block is written only once, since a torn second write could lose the first. So a part-filled block
// either wastes its rest or waits for more.
Time Writer::pad_due(const Image& image) const {
  const size_t padding = blocks_for(image.used) * kPayloadBytes - image.used;
  if (space_.bytes_per_second() < kBusyBytesPerSecond || padding <= padding_credit_bytes_)
    return shared_.env.now;
  return last_block_began_ + shared_.options.linger;
}

bool Writer::start_next_write(Image& image) {
  if (!image.file) {
    std::optional<Spare> spare = space_.take();
    if (!spare) return false;
    image.segment.file = spare->id;
    image.file = std::move(spare->file);
  }
  const size_t first = image.started_blocks;
  image.started_blocks = std::min(image.used / kPayloadBytes, first + kMaxWriteBlocks);
  CHECK(image.started_blocks > first);  // A block is written only once.
  for (size_t i = std::max<size_t>(first, 1); i < image.started_blocks; ++i) {
    sign_block(image.blocks.at(i), image.segment.salt, image.segment.id + i, BlockKind::kData);
  }
  start(writes_.emplace_back(Write{&image, first, image.started_blocks - first}));
  return true;
}

void Writer::start(Write& write) {
  write.state = Write::State::kRunning;
  ++writes_total_;
  written_bytes_total_ += write.count * kBlockBytes;
  write.image->file->start_durable_write(write.first * kBlockBytes,
                                         write.image->blocks.view(write.first, write.count),
                                         [this, &write](const Status& status) { on_written(write, status); });
}

void Writer::on_written(Write& write, const Status& status) {
  CHECK(write.state == Write::State::kRunning);
  if (shared_.failed) return;
  if (!status) {
    if (status.failure().error_number != ENOSPC) return shared_.fail(status.failure());
    write.state = Write::State::kRefused;
    retry_at_ = shared_.env.now + kRetryDelay;
    return space_.on_no_space();
  }
  write.state = Write::State::kDone;
  for (; !writes_.empty() && writes_.front().state == Write::State::kDone; writes_.pop_front()) {
    mark_durable(*writes_.front().image, writes_.front().first + writes_.front().count);
  }
}

void Writer::mark_durable(Image& image, size_t end_index) {
  const uint64_t end = (image.segment.id + end_index) * kPayloadBytes;
  for (; !unsynced_.empty() && unsynced_.front().end_position <= end; unsynced_.pop_front()) {
    const Unsynced& batch = unsynced_.front();
    CHECK(batch.end_position > shared_.durable_position && batch.size_bytes <= unsynced_bytes_);
    if (!batch.disowned) shared_.layout.mark_durable(batch.shard, batch.end);
    unsynced_bytes_ -= batch.size_bytes;
    shared_.durable_position = image.segment.end = batch.end_position;
  }
  if (image.segment.end != 0) shared_.catalog.put(image.segment);
}

void Writer::drop_old_images() {
  for (const auto& image : leaving_) {
    if (image->populated && image->blocks.count() > free_blocks_.count())
      std::swap(image->blocks, free_blocks_);
    discard(std::move(image->blocks));
  }
  leaving_.clear();

  for (; open_ + 1 < images_.size(); ++open_) {
    Image& image = *images_[open_];
    if (image.segment.end == 0 || image.segment.end_block() < images_[open_ + 1]->segment.id) break;
    image.file.reset();
  }
  while (open_ > 0 &&
         end_position_ - images_[1]->segment.id * kPayloadBytes >= shared_.options.recent_bytes) {
    CHECK(writes_.empty() || writes_.front().image != images_.front().get());
    leaving_.push_back(std::move(images_.front()));
    images_.erase(images_.begin());
    --open_;
  }
}

// A first touch of memory is slow, so for a busy log a job gets the next image ready, in huge pages. Once
// the recent part is full, the oldest image's memory comes free in time.
void Writer::prepare_memory() {
  if (populating_ || images_.empty() || space_.bytes_per_second() < kBusyBytesPerSecond) return;
  if (!leaving_.empty()) return;  // Its memory comes free in the next turn.
  const size_t count = space_.segment_bytes() / kBlockBytes;
  if (count < kHugePageBlocks || free_blocks_.count() >= count) return;
  const Image& newest = *images_.back();
  const uint64_t roll_position = (newest.segment.id + newest.capacity_blocks) * kPayloadBytes;
  const bool one_comes_free =
      images_.size() > 1 && images_[0]->populated && images_[0]->blocks.count() >= count &&
      roll_position - images_[1]->segment.id * kPayloadBytes > shared_.options.recent_bytes;
  if (one_comes_free) return;
  populating_ = true;
  auto blocks = std::make_shared<Blocks>(count);
  shared_.env.disk().start_job(
      [blocks] { populate_huge_pages(blocks->at(0), blocks->count() * kBlockBytes); },
      [this, blocks] {
        populating_ = false;
        discard(std::exchange(free_blocks_, std::move(*blocks)));
      });
}

// Giving many pages back takes milliseconds.
void Writer::discard(Blocks blocks) {
  if (blocks.count() < kHugePageBlocks) return;
  shared_.env.disk().start_job([held = std::make_shared<Blocks>(std::move(blocks))] { *held = {}; }, [] {});
}

void Writer::describe(Health& health) const {
  health.counter("log_writes_total", "Durable writes to the log.", writes_total_);
  health.counter("log_written_bytes_total", "Bytes in those writes, with padding.", written_bytes_total_);
  health.gauge("log_unsynced_bytes", "Bytes that wait for the disk.", unsynced_bytes_);
}

}  // namespace metalog::wal
