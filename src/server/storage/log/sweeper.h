// Takes erased data out of the log's files and memory. Dead batches and given-up links are in no index, so
// each segment's own filter says whether to read it. Its jobs run in the Maintenance's turn, so none meets a
// file that is being recycled.
#pragma once

#include "server/storage/log/block_cache.h"
#include "server/storage/log/repairs.h"
#include "server/storage/log/segment_copy.h"
#include "server/storage/log/warm_tail.h"
#include "server/storage/log/writer.h"

namespace metalog::wal {

class Sweeper {
 public:
  struct Step {
    std::optional<Segment> segment;  // The job gets its file, or else null.
    std::function<Status(SegmentFile*)> job;
    std::function<void()> on_success;
  };

  Sweeper(Shared& shared, DiskSpace& space, Writer& writer, WarmTail& warm_tail, BlockCache& cache,
          Repairs& repairs)
      : shared_(shared),
        space_(space),
        writer_(writer),
        warm_tail_(warm_tail),
        cache_(cache),
        repairs_(repairs) {}

  // As Log::start_sweep.
  void start(Log::Redactor redactor, std::vector<Log::Target> targets);
  bool is_running() const { return stage_ != Stage::kIdle; }
  bool is_finishing() const { return stage_ == Stage::kFinishing; }
  // Nothing if it waits. If that is for a time, it lowers `wake`.
  std::optional<Step> next_step(Time& wake);
  void describe(Health& health) const;

 private:
  enum class Stage : uint8_t { kIdle, kChoosing, kProbing, kReading, kRedacting, kWriting, kFinishing };

  void choose_segment();
  Step probe();
  Step read();
  Step redact();
  Step write();
  Step finish();
  void rest();
  void drop_copy();
  void go_on();
  void on_replaced();

  Shared& shared_;
  DiskSpace& space_;
  Writer& writer_;
  WarmTail& warm_tail_;
  BlockCache& cache_;
  Repairs& repairs_;

  Stage stage_ = Stage::kIdle;
  Log::Redactor redactor_;
  std::shared_ptr<const std::vector<Log::Target>> targets_;
  uint64_t next_block_ = 0;
  SegmentId end_ = 0;  // Segments from here on began after the sweep.
  std::shared_ptr<SegmentCopy> copy_;
  FileId new_file_ = 0;  // For the copy.
  Time step_began_{};
  Time step_at_{};
  uint64_t read_bytes_total_ = 0;
  uint64_t replaced_total_ = 0;
};

}  // namespace metalog::wal
