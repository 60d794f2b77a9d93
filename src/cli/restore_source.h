// What a restore reads: a backup's folder, or a point of a continuous backup.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/progress_line.h"
#include "server/backup/continuous/restorable.h"
#include "server/buckets/bucket_place.h"
#include "server/runtime/real_disk.h"

namespace metalog::cli {

// The first argument of `backup` and `restore`, with the flags that say how to reach it.
void add_place_options(CLI::App& command, BucketPlace& place);

struct PointFlags {
  void add_to(CLI::App& command);
  bool is_set() const {
    return choice.time_ms || choice.upto || choice.id || despite_erasures || !scratch.empty();
  }

  backup::PointChoice choice;
  bool despite_erasures = false;
  std::string scratch;
};

class RestoreSource {
 public:
  static Result<std::unique_ptr<RestoreSource>> open(const BucketPlace& place, const PointFlags& flags);
  virtual ~RestoreSource() = default;

  // Its pieces can be read only after `fetch`. It stays at the same address.
  virtual const backup::Manifest& manifest() const = 0;
  // Reads all of it.
  virtual Status check(ProgressLine& line) = 0;
  // Gives a folder with those shards. What it downloads goes into `scratch`, unless the flags name another
  // place, where it bears `own_name`. It is deleted with the source.
  virtual Result<Disk*> fetch(const std::function<bool(ShardId)>& is_wanted, const std::string& scratch,
                              const std::string& own_name, ProgressLine& line) = 0;
  // After `fetch`.
  virtual Status add_later_history(backup::OldMetalogs& /*old*/) const { return {}; }

  // What the other hosts add to their command, so that they read the same.
  virtual std::string flags_to_join() const { return ""; }
  // A sentence on the erasures that it lists. Empty if it lists none after its cut.
  virtual std::string describe_erasures() const { return ""; }
  // A clearer failure, if the backup has changed while it was read.
  virtual Failure explain(const Failure& failure) const { return failure; }
};

}  // namespace metalog::cli
