// One whole point of a bucket, and all that a restore needs to know with it. A download makes an ordinary
// backup's folder of it. All calls block.
#pragma once

#include "server/backup/continuous/point_choice.h"
#include "server/backup/old_metalogs.h"

namespace metalog::backup {

struct DownloadOptions {
  Disk* folder = nullptr;  // Without one, the shards are only checked.
  std::function<bool(ShardId)> is_wanted;
  std::function<void(uint64_t done, uint64_t total)> on_progress;  // In objects.
};

class Restorable {
 public:
  // Fails with ENOENT if the bucket has no continuous backup.
  static Result<Restorable> find(Bucket& bucket, const PointChoice& choice);
  // For a standby, which has its point. Without a download, it reads only the erasures that follow that.
  static Result<Restorable> of(Bucket& bucket, WholePoint point, bool downloads);

  const PointName& name() const { return point_.name; }
  PointId id() const { return PointId::of(point_); }
  uint64_t time_ms() const { return point_.time_ms(); }
  // The time of the bucket's oldest point, which may not be whole, and of its newest.
  uint64_t oldest_ms() const { return oldest_ms_; }
  uint64_t newest_ms() const { return newest_ms_; }
  // Later erasures may have missed the bucket. A life after a restore can't vouch for the one before it.
  uint64_t listed_until_ms() const { return listed_until_ms_; }
  // The bucket once listed erasures that it has lost. A restore could bring their data back.
  bool has_lost_erasures() const { return has_lost_erasures_; }
  // The backup was interrupted after this point, for so long that it never learned of some.
  bool has_missed_erasures() const { return has_missed_erasures_; }
  // They followed the restore of an earlier point, and can't be applied to this one.
  bool strands_erasures() const;
  // Passes on the erasures and the fences that followed the point.
  void add_later_history(OldMetalogs& old, uint64_t unix_ms) const;

  // It has the State and about the shards' sizes, which are the same on every host.
  Manifest outline() const;
  // The outline, with the pieces of the wanted shards. They have no data of the bucket's erasures.
  Result<Manifest> download(const DownloadOptions& options) const;

 private:
  Restorable(Bucket& bucket, WholePoint point) : bucket_(&bucket), point_(std::move(point)) {}

  Status read_later_history(const Life& life, std::span<const PointName> points);
  Status read_stray_erasures(const Life& life);
  Status read_erasures(const Life& life);

  Bucket* bucket_;
  WholePoint point_;
  bool downloads_ = true;
  uint64_t oldest_ms_ = 0;
  uint64_t newest_ms_ = 0;
  uint64_t listed_until_ms_ = 0;
  std::vector<ErasurePage> pages_;
  std::vector<State> newest_states_;  // One of each life.
  bool has_lost_erasures_ = false;
  bool has_missed_erasures_ = false;
};

}  // namespace metalog::backup
