// The newest version of a status, for those who show all of it.
#pragma once

#include "common/wire/admin.h"
#include "common/wire/backup_report.h"

namespace metalog::wire {

struct FullStatus {
  static Command command() { return StatusCommand{kStatusWithBackup}; }
  // It also takes the answer of a leader of the last release.
  static std::optional<FullStatus> from(Bytes answer) {
    FullStatus status;
    if (!take(answer, status.cluster)) return std::nullopt;
    if (!answer.empty() && !take(answer, status.page_bytes)) return std::nullopt;
    if (!answer.empty()) status.backup = decode<BackupStatus>(answer);
    return answer.empty() || status.backup ? std::optional(std::move(status)) : std::nullopt;
  }

  ClusterStatus cluster;
  uint64_t page_bytes = 0;  // Of all storage loops' tag pages.
  std::optional<BackupStatus> backup;
};

}  // namespace metalog::wire
