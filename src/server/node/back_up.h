// Runs a backup of a real cluster in this process.
#pragma once

#include "server/backup/backup.h"
#include "server/node/visitor.h"

namespace metalog {

// Blocks. It fills in the seeds and `on_end`, and `on_progress` runs on another thread.
Result<BackupSummary> back_up(const ClusterAccess& source, const std::string& folder, BackupOptions options);

}  // namespace metalog
