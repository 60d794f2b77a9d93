// The log's use of the disk: files that are ready for new segments, their size, and how much room is left.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "server/storage/log/recovery.h"

namespace metalog::wal {

struct Spare {
  FileId id = 0;
  std::shared_ptr<File> file;
  uint64_t size_bytes = 0;  // The file is at least this large.
  bool is_used = false;     // It has an earlier segment's bytes.
};

class DiskSpace {
 public:
  // Blocks.
  DiskSpace(Shared& shared, const Recovered& recovered);

  // The size for a new segment. Segments start small and double, so that a small log stays small.
  size_t begin_segment();
  // What the next call of that would say.
  size_t segment_bytes() const;
  void limit_segments(size_t size_bytes) { limit_bytes_ = size_bytes; }
  // A file whose name is durable. Empty if none is ready yet.
  std::optional<Spare> take();
  // For a file that the caller makes.
  FileId new_file_id() { return next_file_++; }
  // No manifest names the file any more.
  void recycle(FileId file) { returned_.push_back(file); }
  // Without it, files that have held a segment are removed, and none is given out.
  void set_recycling(bool recycling);
  // Whether any of those may still be on the disk.
  bool has_used_files() const;

  void on_append(size_t size_bytes) {
    appended_bytes_ += size_bytes;
    window_bytes_ += size_bytes;
  }
  // Not part of the rate, or padding would make a quiet log look busy.
  void on_padding(size_t size_bytes) { appended_bytes_ += size_bytes; }
  void on_no_space();
  bool full(uint64_t unsynced_bytes) const;
  uint64_t reserve_bytes() const;
  uint64_t room_bytes() const;
  void keep_free(uint64_t size_bytes) { kept_bytes_ = size_bytes; }
  void count_as_free(uint64_t size_bytes) { cached_bytes_ = size_bytes; }
  uint64_t bytes_per_second() const { return bytes_per_second_; }

  Time poll();

 private:
  // One job's work and results.
  struct Errand {
    std::vector<FileId> to_remove;
    std::vector<FileId> to_open;
    std::optional<FileId> to_create;
    uint64_t largest_bytes = 0;  // For a file that is used again.
    std::vector<Spare> opened;
    uint64_t free_bytes = 0;
  };

  static Status run(Disk& disk, Errand& errand);
  void add_spare(Spare spare);
  uint64_t free_bytes() const;
  bool is_tight() const;
  size_t spares_wanted() const;
  size_t spares_allowed() const;
  void measure_rate();
  Time start_errand();
  void finish(Errand& errand, const Status& status, uint64_t appended_before);
  Time prepare();

  Shared& shared_;
  FileId next_file_;
  std::optional<FileId> uncreated_;  // The disk had no room for it, though its name may be there.
  std::vector<Spare> spares_;
  std::deque<FileId> returned_;
  size_t ramp_bytes_;
  size_t limit_bytes_ = SIZE_MAX;
  Time last_taken_;
  bool recycling_ = true;

  uint64_t appended_bytes_ = 0;
  uint64_t measured_free_bytes_ = 0;
  uint64_t cached_bytes_ = 0;
  uint64_t kept_bytes_ = 0;
  uint64_t appended_when_measured_ = 0;
  Time next_measure_{};
  Time exhausted_until_{};
  Time next_create_{};
  bool errand_running_ = false;

  Time window_began_;
  uint64_t window_bytes_ = 0;
  uint64_t bytes_per_second_ = 0;

  Blocks zeros_;
  std::optional<Spare> preparing_;
  Time next_prepare_{};
};

}  // namespace metalog::wal
