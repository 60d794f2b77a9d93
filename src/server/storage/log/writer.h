// The newest segments, held in memory exactly as they go to disk, and the group commit that takes them there.
#pragma once

#include <deque>
#include <optional>

#include "server/storage/log/outline.h"
#include "server/storage/log/space.h"

namespace metalog::wal {

class Writer {
 public:
  Writer(Shared& shared, DiskSpace& space, SegmentId next_segment);

  // Call it before the first poll, and after `drop_draft_file`.
  void set_draft_file(DraftFile drafts) { drafts_ = std::move(drafts); }
  void keep_outline() { outline_.enable(); }

  // Sets the batch's position, and returns its segment.
  SegmentId append(StoredBatch& batch, Bytes entries);
  // The shard's unsynced batches from `end` on no longer count as its own.
  void disown(ShardId shard, Offset end);
  // Ends the open segment, and erases the drafts once it is durable. Returns the lowest ID that a later one
  // may have.
  SegmentId close_segment();
  // Whether the blocks below `end` are in their segments' files, and none only in a draft. If not, they soon
  // will be.
  bool write_out(uint64_t end);
  // Stops using the file of drafts. False if that has to wait for a write to it.
  bool drop_draft_file();
  bool has_old_drafts() const { return old_drafts_ != OldDrafts::kNone; }
  // Changes the copy in memory of a sealed segment's block, if there is one.
  void overwrite(uint64_t block, Bytes payload);

  // Null unless the block is in memory. It stays until two polls have passed.
  const char* recent_block(uint64_t block) const {
    for (size_t i = images_.size(); i-- > 0;) {
      const Image& image = *images_[i];
      if (block <= image.segment.id) continue;
      const uint64_t index = block - image.segment.id;
      return index < blocks_for(image.used) ? image.blocks.at(index) : nullptr;
    }
    return nullptr;
  }
  // The blocks that its file has, from the header on. Empty unless the segment is in memory.
  Bytes written_blocks(SegmentId segment) const;
  // Zero unless the segment is in memory.
  uint64_t salt(SegmentId segment) const;
  // Segments from here on are in memory.
  SegmentId first_recent() const { return images_.empty() ? next_segment_ : images_.front()->segment.id; }
  // Segments before this one are complete and durable.
  SegmentId first_open() const { return open_ < images_.size() ? images_[open_]->segment.id : next_segment_; }

  uint64_t end_position() const { return end_position_; }
  size_t recent_bytes() const { return images_.empty() ? 0 : bytes_from(*images_.front()); }
  bool has_draft_file() const { return drafts_.file() != nullptr; }
  // How much the segments have grown in this boot.
  uint64_t added_bytes() const { return added_bytes_; }
  uint64_t unsynced_bytes() const { return unsynced_bytes_; }

  Time poll();
  void describe(Health& health) const;

 private:
  enum class OldDrafts : uint8_t { kNone, kPresent, kErasing };

  struct Image {
    Segment segment;  // Its `end` is how far it is durable.
    std::shared_ptr<BatchTable> table;
    std::shared_ptr<File> file;
    Blocks blocks;
    size_t capacity_blocks = 0;
    size_t used = 1 * kPayloadBytes;  // Of the payloads, counting the header's block.
    size_t started_blocks = 0;
    size_t drafted = 0;  // What `used` was at its newest draft.
    size_t written_blocks = 0;
    size_t file_blocks = 0;  // The file has room for at least these.
    bool populated = false;
    bool closed = false;
  };

  struct Write {
    enum class State { kRunning, kRefused, kDone };
    enum class Kind { kBlocks, kPlaceholder, kDraft };
    Kind kind = Kind::kBlocks;
    Image* image = nullptr;
    uint64_t offset = 0;
    Bytes bytes;
    size_t end = 0;  // With all earlier writes, it makes the image's payloads durable up to here.
    State state = State::kRunning;
  };

  struct Unsynced {
    uint64_t end_position = 0;
    Offset end;
    uint32_t size_bytes = 0;
    ShardId shard = 0;
    bool disowned = false;
  };

  void roll(size_t needed_bytes);
  void close_image();
  static void shrink(Image& image);
  void erase_old_drafts();
  void pad(Image& image);
  Time start_writes();
  bool may_start(const Image& image) const;
  bool affords_padding(const Image& image) const;
  Time tail_due(const Image& image) const;
  bool take_file(Image& image);
  void start_blocks(Image& image);
  void start_draft(Image& image);
  void start(Write& write);
  void on_written(Write& write, const Status& status);
  void mark_durable(const Write& write);
  size_t bytes_from(const Image& image) const { return end_position_ - image.segment.id * kPayloadBytes; }
  // So much of the log must follow the oldest image before it leaves.
  size_t bytes_to_keep() const;
  void drop_old_images();
  void prepare_memory();
  void discard(Blocks blocks);

  Shared& shared_;
  DiskSpace& space_;
  SegmentId next_segment_;
  uint64_t end_position_;

  std::vector<std::unique_ptr<Image>> images_;
  size_t open_ = 0;             // The first image that isn't both complete and durable.
  size_t allocated_bytes_ = 0;  // For those images.
  std::vector<std::unique_ptr<Image>> leaving_;
  Blocks free_blocks_;  // For the next image. They are populated.
  bool populating_ = false;

  std::deque<Unsynced> unsynced_;
  uint64_t unsynced_bytes_ = 0;
  std::deque<Write> writes_;
  DraftFile drafts_;
  OutlineWriter outline_{shared_.env};
  OldDrafts old_drafts_ = OldDrafts::kNone;
  SegmentId closed_below_ = 0;
  const Blocks placeholder_ = Blocks::zeros(1);
  Time retry_at_ = kNever;
  Time last_block_began_{};
  size_t padding_credit_bytes_ = 0;

  uint64_t added_bytes_ = 0;
  uint64_t writes_total_ = 0;
  uint64_t written_bytes_total_ = 0;
};

}  // namespace metalog::wal
