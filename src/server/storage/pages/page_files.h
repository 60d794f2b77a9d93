// One loop's files of pages. Each is written once, from front to back, and removed whole. One that fails in
// any way is removed too. PageStore says what the calls promise.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <deque>
#include <map>

#include "common/actor/actor.h"
#include "common/actor/block_memory.h"
#include "common/actor/env.h"
#include "server/storage/pages/page_folder.h"
#include "server/storage/pending_reads.h"

namespace metalog::storage {

class PageFiles {
 public:
  using ReadDone = std::function<void(Bytes)>;

  // Blocks, and changes nothing on the disk.
  PageFiles(Env& env, const PageOptions& options);
  // Removes the files that may have data of the first `purged` erasures, or that count more than `ordered`.
  void take_over(uint64_t purged, uint64_t ordered);

  // Then the cleaner needs little room to free one.
  void make_small_files(bool small) { makes_small_files_ = small; }
  size_t most_content_bytes(size_t home_keys) const;
  std::optional<PageAddress> append(ShardId shard, PageStream stream, Bytes content,
                                    std::span<const uint64_t> home_keys);
  bool append_raw(ShardId shard, const PageFile& file, Bytes blocks);
  // Starts to write all that has been appended. It is durable, or lost, once `has_flushed` of the result.
  uint64_t flush(std::optional<ShardId> shard = std::nullopt);
  bool has_flushed(uint64_t ticket) const;

  // It is told of the blocks that each write has added at `file.size_bytes`.
  std::function<void(ShardId shard, const PageFile& file, Bytes blocks)> on_written;

  void start_read(ShardId shard, PageAddress address, size_t lead_bytes, ReadDone done);
  Bytes read_at_hand(PageAddress address) const;
  void start_raw_read(ShardId shard, uint32_t number, uint64_t offset, size_t size_bytes, ReadDone done);
  const PendingReads& pending_reads() const { return pending_reads_; }
  uint64_t loads_finished() const { return loads_finished_; }

  std::vector<ShardId> shards() const;
  std::vector<PageFile> files(ShardId shard, bool only_closed) const;
  bool has_file(ShardId shard, uint32_t number) const { return find(shard, number) != nullptr; }
  size_t count() const { return count_; }
  uint64_t size_bytes() const { return size_bytes_; }  // With what has yet to be written.
  void remove(ShardId shard, uint32_t number);
  void remove_all(ShardId shard);
  // Of the shard that has the most bytes, or else the most files. Returns that shard.
  ShardId remove_oldest(bool by_bytes);

  void start_sweep(std::vector<uint64_t> home_keys, uint64_t purged);
  bool is_sweeping() const { return unswept_ > 0 || tidyings_done_ < tidying_for_sweep_; }

  // The next errand calls it with the room that would be free without these files.
  void measure(std::function<void(uint64_t)> done) { on_measured_ = std::move(done); }
  Time poll();
  void describe(Health& health) const;

 private:
  // Blocks that go to the disk in one write.
  struct Extent {
    uint64_t offset = 0;
    BlockMemory memory;
    size_t size_bytes = 0;
    uint64_t ticket = 0;  // Zero while it still takes pieces.
  };

  struct Entry : OpenPageFile {
    uint64_t end = 0;  // Of what has been appended.
    std::deque<Extent> unwritten;
    std::vector<uint64_t> stripe_keys;
    bool is_writing = false;
    bool is_removed = false;
    bool is_unswept = false;
    uint64_t sweep_offset = 0;
    uint64_t sweep_end = 0;
    uint64_t sweeps_done = 0;
  };
  using Shared = std::shared_ptr<Entry>;

  struct Shard {
    boost::container::flat_map<uint32_t, Shared> files;
    std::array<Shared, 2> open;  // By stream.
    uint32_t last_number = 0;
    uint64_t size_bytes = 0;
  };

  struct Read {
    Shared file;
    uint64_t offset = 0;
    size_t size_bytes = 0;
    std::optional<PageAddress> piece;  // Empty for raw blocks.
    ReadDone done;
    BlockMemory memory;
    size_t memory_bytes = 0;
    uint64_t sweeps_done = 0;
    PendingReads::Id id = 0;
  };

  // Bytes of a file that are in memory.
  struct AtHand {
    uint32_t file = 0;
    uint64_t offset = 0;
    Bytes bytes;
  };

  const Shared* find(ShardId shard, uint32_t number) const;
  const Shared& add(OpenPageFile file);
  uint64_t full_file_bytes(const Shard& shard) const;
  char* extend(const Shared& file, size_t size_bytes);
  void end_stripe(const Shared& file);
  void seal(const Shared& file);
  void write(const Shared& file);
  void remove(const Shared& file);

  void read(const Shared& file, uint64_t offset, size_t size_bytes, std::optional<PageAddress> piece,
            ReadDone done);
  void issue(Read& read);
  void hand_over(const AtHand& at_hand, PageAddress piece, const ReadDone& done);
  void on_read(Read& read, const Status& status);

  void start_errand();
  void on_errand(PageErrand& errand, const std::vector<Shared>& created, const std::vector<Shared>& swept);

  Env& env_;
  const StripeFormat format_;
  bool may_have_any_ = false;
  bool makes_small_files_ = false;
  std::map<ShardId, Shard> shards_;
  size_t count_ = 0;
  uint64_t size_bytes_ = 0;
  uint64_t unwritten_bytes_ = 0;
  uint64_t tickets_ = 0;
  std::vector<Shared> with_unwritten_;

  std::deque<Read> reads_;  // Each stays where it is.
  std::vector<Read*> idle_reads_;
  std::deque<Read*> queued_reads_;
  PendingReads pending_reads_;
  uint64_t loads_finished_ = 0;
  AtHand at_hand_;

  bool has_errand_ = false;
  Time errand_at_{};
  std::vector<Shared> uncreated_;
  std::vector<std::shared_ptr<File>> to_close_;
  // A tidying removes from the folder whatever isn't in `shards_`.
  uint64_t tidyings_wanted_ = 0;
  uint64_t tidyings_done_ = 0;
  uint64_t tidying_for_sweep_ = 0;
  std::function<void(uint64_t)> on_measured_;
  std::string problem_;

  uint64_t purged_ = 0;  // For new files.
  std::shared_ptr<const std::vector<uint64_t>> erased_keys_;
  size_t unswept_ = 0;

  uint64_t written_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t failed_files_ = 0;
};

}  // namespace metalog::storage
