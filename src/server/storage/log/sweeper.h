// Takes erased data out of the log's files and memory. Dead batches and given-up links are in no index, so
// each segment's own filter says whether to read it. Its jobs run in the Maintenance's turn, so none meets a
// file that is being recycled.
//
// Between sweeps, it packs segments by the same steps.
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
  bool is_running() const { return redactor_ != nullptr; }
  bool is_finishing() const { return stage_ == Stage::kFinishing && !is_packing_; }
  uint64_t lacked_bytes() const { return lacked_bytes_; }
  // As Log::pack.
  void want_packing() { wanted_resets_ = shared_.layout.resets(); }
  // Begins or resumes that, if it is due. No step is under way.
  bool start_packing();
  // Another copy takes the file that its own is being written to. No step is under way.
  void rewind() {
    if (copy_) copy_->rewind();
  }
  // Nothing if it waits. If that is for a time, it lowers `wake`.
  std::optional<Step> next_step(Time& wake);
  void describe(Health& health) const;

 private:
  enum class Stage : uint8_t { kIdle, kChoosing, kProbing, kReading, kRedacting, kWriting, kFinishing };

  void begin_at(uint64_t block);
  void choose_segment();
  const std::shared_ptr<const Layout>& layout();
  Step probe();
  Step weigh();
  Step decide(std::function<Result<bool>(SegmentFile&)> is_needed);
  Step read();
  Step redact();
  Step pack();
  void begin_writing();
  Step write();
  Step finish_packing();
  Step finish();
  void rest();
  void pause();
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
  bool is_packing_ = false;
  // A sweep lets that finish one segment, unless it must pause. Steady erasures would otherwise stop it.
  bool packs_first_ = false;
  SegmentId packing_end_ = 0;
  // The layout's resets for which it is to pack, and for which it has or is about to. An earlier boot may
  // have left work.
  std::optional<uint64_t> wanted_resets_;
  std::optional<uint64_t> packed_resets_ =
      shared_.catalog.all().empty() ? std::optional<uint64_t>(0) : std::nullopt;
  std::optional<uint64_t> unpacked_from_;  // Where a sweep has interrupted that.
  std::shared_ptr<const Layout> layout_;   // For jobs. What is dropped in it stays so.
  uint64_t next_block_ = 0;
  SegmentId end_ = 0;  // Segments from here on began after the sweep.
  std::shared_ptr<SegmentCopy> copy_;
  FileId new_file_ = 0;  // For the copy.
  uint64_t lacked_bytes_ = 0;
  Time step_began_{};
  Time step_at_{};
  uint64_t read_bytes_total_ = 0;
  uint64_t replaced_total_ = 0;
  uint64_t packed_total_ = 0;
};

}  // namespace metalog::wal
