// The index's files, and the jobs that keep them: flushes, merges, manifests and removals.
//
// `runs()` always holds exactly the postings of one checkpoint, less what that checkpoint allows to be
// reclaimed. So it can be named in a manifest at any moment. A file goes only once a manifest without it
// is durable.
#pragma once

#include "server/storage/index/files/checkpoint.h"
#include "server/storage/index/memory/recent.h"
#include "server/storage/index/upkeep/flush.h"
#include "server/storage/index/upkeep/merge.h"
#include "server/storage/index/upkeep/pace.h"
#include "server/storage/index/upkeep/scrubber.h"
#include "server/storage/index/upkeep/spare_files.h"
#include "server/storage/index/upkeep/summary_loader.h"

namespace metalog::tag_index {

class RunSet {
 public:
  RunSet(Env& env, const IndexOptions& options, Recovered recovered);

  const Runs& runs() const { return runs_; }
  // These count the changes to `runs()`, and the checkpoints that have reached it.
  uint64_t version() const { return version_; }
  uint64_t flushes() const { return flushes_; }

  // Makes a checkpoint durable, however many attempts that takes. One at a time.
  void write(Checkpoint checkpoint, Slice slice);
  bool writing() const { return flush_ != nullptr || current_ != durable_; }
  const Checkpoint& durable() const { return *durable_; }
  bool waits_for_merges() const;

  // It stops, and leaves its files alone.
  void fail(const Failure& failure);
  bool failed() const { return failure_.has_value(); }
  const std::optional<Failure>& bad_file() const { return bad_file_; }

  Time poll(const Recent& recent);
  void describe(Health& health) const;

 private:
  struct Flushing {
    std::shared_ptr<const Checkpoint> checkpoint;
    Slice slice;
    std::optional<Flush> attempt;
  };
  struct Merging {
    std::shared_ptr<Merge> merge;
    uint64_t postings = 0;
  };

  Time start_jobs();
  void count_mended_pages(const Run& run);
  void start_loading();
  void start_flush_step();
  void end_flush();
  void adopt_flush(std::shared_ptr<Run> run);
  void start_manifest();
  void start_removal();
  void plan();
  void start_merge_step();
  void end_merge();
  void replace(const Runs& old, std::shared_ptr<Run> merged);
  void retry_later(const char* work, const Failure& failure);
  RunTarget new_target(uint64_t expected_bytes);

  Env& env_;
  const size_t table_postings_;
  uint64_t last_number_;
  Runs runs_;
  std::vector<uint64_t> remains_;
  uint64_t version_ = 0;
  uint64_t flushes_ = 0;
  std::shared_ptr<const Checkpoint> current_;  // What `runs_` holds.
  std::shared_ptr<const Checkpoint> durable_;
  uint64_t durable_version_ = 0;

  SummaryLoader loader_;
  SpareFiles spares_{env_, table_postings_};
  Scrubber scrubber_;
  std::unique_ptr<Flushing> flush_;
  std::vector<Merging> merges_;  // Each is smaller than the one before. Only the last runs.
  Runs replaced_;                // A manifest may still name these,
  Runs unnamed_;                 // and a lookup or a merge may still use these.
  size_t runs_at_rest_ = 0;      // Their number when no merge was last due.
  uint64_t oldest_generation_ = 1;
  Time flushed_at_{};
  Pace pace_;
  bool flush_is_behind_ = false;
  Time flush_step_at_{};
  Time merge_step_at_{};
  Time count_at_{};
  Time plan_at_{};
  Time retry_at_{};  // For flushes and manifests.
  std::string trouble_;
  std::optional<Failure> failure_;
  std::optional<Failure> bad_file_;

  bool loading_ = false;
  bool flushing_ = false;
  bool committing_ = false;
  bool stepping_ = false;

  uint64_t flushed_bytes_ = 0;
  uint64_t merged_bytes_ = 0;
  uint64_t mended_pages_ = 0;
};

}  // namespace metalog::tag_index
