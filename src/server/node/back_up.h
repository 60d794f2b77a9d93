// Runs a backup of a real cluster in this process.
#pragma once

#include "server/backup/continuous/continuous.h"
#include "server/buckets/bucket_place.h"
#include "server/node/visitor.h"

namespace metalog {

// Blocks. It fills in the seeds and `on_end`, and `on_progress` runs on another thread.
Result<BackupSummary> back_up(const ClusterAccess& source, const std::string& folder, BackupOptions options);
// Blocks until it fails. It does so only if it can't begin, or the cluster is restored. It fills in the
// bucket and the seeds, and `on_report` runs on another thread.
Status follow(const ClusterAccess& source, const BucketPlace& place, ContinuousOptions options);

// Makes the running cluster the owner of a continuous backup's place.
Status take_over(const ClusterAccess& source, const BucketPlace& place);

}  // namespace metalog
