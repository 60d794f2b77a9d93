// Runs a backup of a real cluster in this process.
#pragma once

#include "server/backup/backup.h"

namespace metalog {

struct BackupSource {
  std::vector<std::string> endpoints;  // Of any nodes. One that is up is enough.
  std::optional<ClusterId> cluster;    // If it is known which cluster they should belong to.
  std::string secret_file;             // Empty for a cluster without TLS.
};

// Blocks. It fills in the seeds and `on_end`, and `on_progress` runs on another thread.
Result<BackupSummary> back_up(const BackupSource& source, const std::string& folder, BackupOptions options);

}  // namespace metalog
