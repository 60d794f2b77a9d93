// The log's background work: sealing, manifests, recycling, patches, loading tables, sweeps and the scrub. It
// runs one job at a time, so no job ever writes to a file that another has recycled.
#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "server/storage/log/fresh_reads.h"
#include "server/storage/log/sweeper.h"

namespace metalog::wal {

class Maintenance {
 public:
  Maintenance(Shared& shared, DiskSpace& space, Writer& writer, BlockCache& cache, Repairs& repairs,
              Sweeper& sweeper, uint64_t scrub_block);

  // Null while it is being loaded.
  const BatchTable* table(SegmentId segment);
  bool is_loading() const { return !wanted_tables_.empty(); }
  // Keeps the tables of older segments within `capacity_bytes`, as far as the rounds allow.
  void drop_tables(size_t capacity_bytes);

  FreshReads& fresh_reads() { return fresh_reads_; }

  void start_sweep(Log::Redactor redactor, std::vector<Log::Target> targets);
  bool is_purge_mark_durable() const { return saved_purge_mark_ == shared_.purge_mark; }
  Time poll(bool may_write);

 private:
  // Each starts a job, or returns when it may have one.
  Time seal();
  Time save();
  Time count_files();
  void replace_drafts();
  Time load_table();
  Time finish_mending();
  Time reread();
  Time read_afresh();
  Time sweep();
  Time copy_table();
  Time scrub();

  Duration save_gap() const;
  Time end_scrub_round();
  // A segment that is still open has its blocks in memory, header and all.
  Bytes image_of(const Segment& segment) const {
    return segment.sealed() ? Bytes() : writer_.written_blocks(segment.id);
  }
  uint64_t written_end(const Segment& segment) const;
  // Reports those that are bad, or restores them if the segment is in memory.
  void check_blocks(const Segment& segment, uint64_t first, size_t count, std::function<void()> done);
  void check_closed(const Segment& segment, uint64_t first, size_t count, std::function<void()> done);

  uint64_t changes() const { return changes_ + shared_.layout.changes(); }
  void on_saved(const std::vector<Segment>& unused, std::span<const Patch> patches);
  void on_no_space();
  void forget_damage(SegmentId segment, uint64_t block);
  void start(std::function<Status()> job, std::function<void()> on_success);
  void start_on(const Segment& segment, std::function<Status(SegmentFile&)> job,
                std::function<void()> on_success);
  void start_reading(const Segment& segment, std::function<Status(SegmentFile&)> job,
                     std::function<void()> on_success);

  Shared& shared_;
  DiskSpace& space_;
  Writer& writer_;
  BlockCache& cache_;
  Repairs& repairs_;
  Sweeper& sweeper_;
  FreshReads fresh_reads_;
  bool running_ = false;
  std::shared_ptr<std::atomic<bool>> reading_;  // If that job only reads: whether a thread has begun it.
  std::optional<PendingReads::Id> read_;

  bool has_unfinished_try_ = false;  // Of finish_mending.
  SegmentId sealed_below_ = 0;
  Time retry_at_{};       // After the disk had no room, or a patch had to wait.
  uint64_t changes_ = 1;  // A boot is one.
  uint64_t saved_changes_ = 0;
  uint64_t changes_at_sweep_ = 0;
  uint64_t saved_purge_mark_ = shared_.purge_mark;
  Time next_save_{};
  std::optional<SegmentId> newest_segment_;
  Time count_at_;
  std::deque<SegmentId> wanted_tables_;
  std::vector<SegmentId> uncopied_tables_;
  Time next_copy_{};
  uint64_t reread_block_ = 0;
  Time next_reread_ = kNever;
  uint64_t scrub_block_;
  std::optional<uint64_t> scrub_end_;  // Of this round, which would otherwise chase a growing log.
  Time save_scrub_at_;  // Its place is saved now and then, so that restarts can't keep it from the newer
                        // segments.
  Time next_scrub_{};
};

}  // namespace metalog::wal
