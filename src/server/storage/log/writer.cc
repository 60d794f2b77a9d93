#include "server/storage/log/writer.h"

#include <algorithm>
#include <array>
#include <cerrno>

#include "common/base/memory.h"
#include "server/storage/log/segment_file.h"

namespace metalog::wal {
namespace {

constexpr size_t kMaxWriteDepth = 4;
constexpr size_t kMaxWriteBlocks = kMaxUnsyncedBlocks / kMaxWriteDepth;
// Less than this waits for the write in flight, and so gathers more.
constexpr size_t kOverlapBytes = 128 * kKiB;
// A slower log doesn't wait for a block to fill.
constexpr uint64_t kBusyBytesPerSecond = 1536 * kKiB;
// Padding spares a write, while it stays within one part in this many.
constexpr size_t kPaddingDivisor = 12;
// The scrub doesn't read drafts, so a block that stays part-filled for so long is padded and written.
constexpr Duration kLongestDraft = 10min;
// An image's memory is cold, and a store that misses the cache holds up all the stores after it.
constexpr size_t kPrefetchedBytes = 4 * kKiB;
constexpr size_t kHugePageBlocks = 2 * kMiB / kBlockBytes;
// The unused part of an image takes no memory, but it does take addresses, and each image slows lookups.
constexpr size_t kMostOverallocation = 16;

}  // namespace

Writer::Writer(Shared& shared, DiskSpace& space, SegmentId next_segment)
    : shared_(shared), space_(space), next_segment_(next_segment), end_position_(shared.durable_position) {}

SegmentId Writer::append(StoredBatch& batch, Bytes entries) {
  std::array<char, kMaxBatchHeaderBytes> buffer;
  const Bytes header(buffer.data(), write_batch_header(buffer.data(), batch));
  const size_t size = header.size() + entries.size();
  if (images_.empty() || images_.back()->closed ||
      blocks_for(images_.back()->used + size) > images_.back()->capacity_blocks) {
    roll(size);
  }

  Image& image = *images_.back();
  if (blocks_for(image.used + size) > blocks_for(image.used)) last_block_began_ = shared_.env.now;
  CHECK(blocks_for(image.used + size) <= image.capacity_blocks);
  image.blocks.put(image.used, header);
  image.blocks.put(image.used + header.size(), entries);
  image.used += size;
  const size_t ahead_bytes = std::min(size, kPrefetchedBytes);
  if (image.used + kPrefetchedBytes < image.capacity_blocks * kPayloadBytes)
    prefetch_memory(image.blocks.payload_at(image.used + kPrefetchedBytes - ahead_bytes), ahead_bytes);
  end_position_ = image.segment.id * kPayloadBytes + image.used;
  batch.position = end_position_ - entries.size();
  image.table->add(batch);
  outline_.add(image.segment, batch, header);

  unsynced_.push_back({end_position_, batch.end(), static_cast<uint32_t>(size), batch.shard});
  unsynced_bytes_ += size;
  padding_credit_bytes_ = std::min(padding_credit_bytes_ + size / kPaddingDivisor, 4 * kBlockBytes);
  space_.on_append(size);
  return image.segment.id;
}

void Writer::roll(size_t needed_bytes) {
  close_image();
  CHECK(next_segment_ >= blocks_for(end_position_));  // Positions never repeat.
  Image& image = *images_.emplace_back(std::make_unique<Image>());
  image.segment = {.id = next_segment_, .salt = shared_.env.random.next() | 1};
  image.capacity_blocks = std::max(space_.begin_segment() / kBlockBytes, 1 + blocks_for(needed_bytes));
  image.populated = free_blocks_.count() >= image.capacity_blocks;
  image.blocks = image.populated ? std::move(free_blocks_) : Blocks(image.capacity_blocks);
  allocated_bytes_ += image.blocks.count() * kBlockBytes;
  write_segment_header(image.blocks.at(0), shared_.env.cluster,
                       {image.segment.id, image.segment.salt, end_position_});
  image.table = std::make_shared<BatchTable>();
  shared_.tables[image.segment.id] = {image.table};
}

void Writer::close_image() {
  if (images_.empty()) return;
  pad(*images_.back());
  images_.back()->closed = true;
  next_segment_ = blocks_for(end_position_);
}

SegmentId Writer::close_segment() {
  CHECK(old_drafts_ == OldDrafts::kNone);
  close_image();
  if (!images_.empty()) shrink(*images_.back());
  if (drafts_.file() != nullptr) old_drafts_ = OldDrafts::kPresent;
  return closed_below_ = next_segment_;
}

bool Writer::write_out(uint64_t end) {
  for (const auto& image : std::span(images_).subspan(open_)) {
    if (end <= image->segment.id) break;
    const size_t count = std::min<uint64_t>(end - image->segment.id, blocks_for(image->used));
    if (count <= image->written_blocks) continue;
    if (count == blocks_for(image->used)) pad(*image);
    return false;
  }
  return true;
}

bool Writer::drop_draft_file() {
  if (has_old_drafts() || std::ranges::count(writes_, Write::Kind::kDraft, &Write::kind) > 0) return false;
  drafts_ = {};
  if (!images_.empty()) pad(*images_.back());
  return true;
}

// Purges may close many segments within the recent part, each long before it is full.
void Writer::shrink(Image& image) {
  const size_t used_blocks = blocks_for(image.used);
  if (std::exchange(image.populated, false))
    return_pages(image.blocks.at(used_blocks), (image.blocks.count() - used_blocks) * kBlockBytes);
}

// No draft has been written since the segment was closed, so none is needed once that is durable.
void Writer::erase_old_drafts() {
  old_drafts_ = OldDrafts::kErasing;
  const auto [offset, bytes] = drafts_.blank();
  drafts_.file()->start_durable_write(offset, bytes, [this](const Status& status) {
    if (!status && status.failure().error_number != ENOSPC) return shared_.fail(status.failure());
    old_drafts_ = status ? OldDrafts::kNone : OldDrafts::kPresent;
    if (!status) retry_at_ = shared_.env.now + kRetryDelay;
  });
}

void Writer::overwrite(uint64_t block, Bytes payload) {
  CHECK(block < first_open());
  for (const auto& image : images_) {
    const uint64_t index = block - image->segment.id;
    if (index < blocks_for(image->used)) image->blocks.put(index * kPayloadBytes, payload);
  }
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

Bytes Writer::written_blocks(SegmentId segment) const {
  for (const auto& image : images_) {
    if (image->segment.id == segment) return image->blocks.view(0, image->written_blocks);
  }
  return {};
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
  if (!images_.empty() && shared_.env.now >= last_block_began_ + kLongestDraft) pad(*images_.back());
  if (shared_.env.now >= retry_at_) {
    retry_at_ = kNever;
    for (Write& write : writes_) {
      if (write.state == Write::State::kRefused) start(write);
    }
  }
  if (old_drafts_ == OldDrafts::kPresent && first_open() >= closed_below_ && retry_at_ == kNever)
    erase_old_drafts();
  return std::min({start_writes(), retry_at_, outline_.poll(shared_.durable_position)});
}

Time Writer::start_writes() {
  for (size_t i = open_; i < images_.size(); ++i) {
    Image& image = *images_[i];
    while (image.used > std::max(image.started_blocks * kPayloadBytes, image.drafted)) {
      if (!may_start(image) || !take_file(image)) return kNever;
      const Time due = tail_due(image);
      const bool with_tail = due <= shared_.env.now;
      // A draft replaces the one before the last, which is needed until all earlier writes are durable.
      const bool may_draft = drafts_.file() != nullptr && writes_.empty() && !has_old_drafts();
      if (with_tail && (affords_padding(image) || !may_draft)) pad(image);
      const size_t whole_blocks = image.used / kPayloadBytes;
      if (!with_tail && whole_blocks <= std::max<size_t>(1, image.started_blocks)) return due;
      if (whole_blocks > image.started_blocks) start_blocks(image);
      if (with_tail && image.started_blocks == whole_blocks && image.used % kPayloadBytes != 0) {
        CHECK(may_draft);
        start_draft(image);
      }
    }
  }
  return kNever;
}

bool Writer::may_start(const Image& image) const {
  if (writes_.empty()) return true;
  if (writes_.size() >= std::clamp<size_t>(shared_.options.write_depth, 1, kMaxWriteDepth)) return false;
  // Writes finish in any order, so a placeholder could land on top of its block.
  if (std::ranges::count(writes_, Write::Kind::kPlaceholder, &Write::kind) > 0) return false;
  return &image != images_.back().get() || image.used - image.started_blocks * kPayloadBytes >= kOverlapBytes;
}

bool Writer::affords_padding(const Image& image) const {
  return blocks_for(image.used) * kPayloadBytes - image.used <= padding_credit_bytes_;
}

// A part-filled block that isn't padded costs a write of its own, so a busy log waits for it to fill.
Time Writer::tail_due(const Image& image) const {
  if (space_.bytes_per_second() < kBusyBytesPerSecond || affords_padding(image)) return shared_.env.now;
  return last_block_began_ + shared_.options.linger;
}

bool Writer::take_file(Image& image) {
  if (image.file) return true;
  std::optional<Spare> spare = space_.take();
  if (!spare) return false;
  image.segment.file = spare->id;
  image.file = std::move(spare->file);
  image.file_blocks = spare->size_bytes / kBlockBytes;
  return true;
}

void Writer::start_blocks(Image& image) {
  const size_t first = image.started_blocks;
  const size_t end = std::min(image.used / kPayloadBytes, first + kMaxWriteBlocks);
  CHECK(end > first);  // A block is written only once.
  image.started_blocks = end;
  added_bytes_ += (end - first) * kBlockBytes;
  for (size_t i = std::max<size_t>(first, 1); i < end; ++i) {
    sign_block(image.blocks.at(i), image.segment.salt, image.segment.id + i, BlockKind::kData);
  }
  start(writes_.emplace_back(Write{Write::Kind::kBlocks, &image, first * kBlockBytes,
                                   image.blocks.view(first, end - first), end * kPayloadBytes}));
}

void Writer::start_draft(Image& image) {
  const size_t index = image.started_blocks;
  const size_t begin = index * kPayloadBytes;
  // A boot copies the draft into the segment, and must not need free space for that.
  if (index >= image.file_blocks) {
    image.file_blocks = index + 1;
    start(writes_.emplace_back(
        Write{Write::Kind::kPlaceholder, &image, index * kBlockBytes, placeholder_.view(0, 1), begin}));
  }
  image.drafted = image.used;
  const auto [offset, bytes] = drafts_.next({image.blocks.at(index), image.used - begin}, image.segment.salt,
                                            image.segment.id + index);
  start(writes_.emplace_back(Write{Write::Kind::kDraft, &image, offset, bytes, image.used}));
}

void Writer::start(Write& write) {
  write.state = Write::State::kRunning;
  ++writes_total_;
  written_bytes_total_ += write.bytes.size();
  File& file = write.kind == Write::Kind::kDraft ? *drafts_.file() : *write.image->file;
  file.start_durable_write(write.offset, write.bytes,
                           [this, &write, began = shared_.env.now](const Status& status) {
                             shared_.read_depth.note_write(shared_.env.now - began);
                             on_written(write, status);
                           });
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
    mark_durable(writes_.front());
  }
}

void Writer::mark_durable(const Write& write) {
  Image& image = *write.image;
  image.written_blocks = write.end / kPayloadBytes;
  const uint64_t end = image.segment.id * kPayloadBytes + write.end;
  for (; !unsynced_.empty() && unsynced_.front().end_position <= end; unsynced_.pop_front()) {
    const Unsynced& batch = unsynced_.front();
    CHECK(batch.end_position > shared_.durable_position && batch.size_bytes <= unsynced_bytes_);
    if (!batch.disowned) shared_.layout.mark_durable(batch.shard, batch.end);
    unsynced_bytes_ -= batch.size_bytes;
    shared_.durable_position = image.segment.end = batch.end_position;
  }
  if (image.segment.end != 0) shared_.catalog.put(image.segment);
}

// A segment that trims have removed isn't worth the spare memory, so a short log takes none.
size_t Writer::bytes_to_keep() const {
  const bool is_stored = shared_.catalog.find(images_.front()->segment.id) != nullptr;
  return is_stored ? shared_.recent_bytes : shared_.options.recent_bytes;
}

void Writer::drop_old_images() {
  for (const auto& image : leaving_) {
    if (image->populated && image->blocks.count() > free_blocks_.count())
      std::swap(image->blocks, free_blocks_);
    discard(std::move(image->blocks));
  }
  leaving_.clear();

  for (; open_ < images_.size() && images_[open_]->closed; ++open_) {
    Image& image = *images_[open_];
    if (image.written_blocks < blocks_for(image.used)) break;
    image.file.reset();
  }
  const size_t most_allocated_bytes =
      kMostOverallocation * (shared_.options.recent_bytes + shared_.options.segment_bytes) +
      shared_.recent_bytes - shared_.options.recent_bytes;
  while (open_ > 0 && images_.size() > 1 &&
         (bytes_from(*images_[1]) >= bytes_to_keep() || allocated_bytes_ > most_allocated_bytes)) {
    allocated_bytes_ -= images_.front()->blocks.count() * kBlockBytes;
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
  const bool one_comes_free = images_.size() > 1 && images_[0]->populated &&
                              images_[0]->blocks.count() >= count &&
                              roll_position - images_[1]->segment.id * kPayloadBytes > bytes_to_keep();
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

void Writer::discard(Blocks blocks) {
  if (blocks.count() >= kHugePageBlocks) shared_.give_back(std::move(blocks));
}

void Writer::describe(Health& health) const {
  health.counter("log_writes_total", "Durable writes to the log.", writes_total_);
  health.counter("log_written_bytes_total", "Bytes in those writes, with padding.", written_bytes_total_);
  health.gauge("log_unsynced_bytes", "Bytes that wait for the disk.", unsynced_bytes_);
}

}  // namespace metalog::wal
