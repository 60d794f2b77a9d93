// A restored cluster that will back itself up must own its backup's place, and a drill must not take that.
#pragma once

#include "server/backup/continuous/place.h"
#include "server/backup/old_metalogs.h"
#include "server/buckets/bucket_place.h"

namespace metalog::cli {

class RestoreClaim {
 public:
  enum class Leave {
    kNone,      // Only the folders that it replaces can give it the place.
    kJoins,     // The same, but the host that began the restore may have had the right.
    kTakesOver  // The operator gives it.
  };

  // With no URL, it does nothing.
  RestoreClaim(BucketPlace place, ClusterId cluster, const State& restored, Leave leave)
      : place_(std::move(place)), cluster_(cluster), restored_(restored), leave_(leave) {}

  // Fails if `make` would. It changes nothing.
  Status check(const backup::OldMetalogs& old) const { return run(old, false); }
  Status make(const backup::OldMetalogs& old) const { return run(old, true); }

 private:
  Status run(const backup::OldMetalogs& old, bool writes) const;
  Status try_once(backup::Bucket& bucket, const backup::OldMetalogs& old, bool writes) const;

  const BucketPlace place_;
  const ClusterId cluster_;
  const State& restored_;
  const Leave leave_;
};

}  // namespace metalog::cli
