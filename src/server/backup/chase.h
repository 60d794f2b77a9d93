// Replicas redact what they give by erasures past the backup's cut, so the cut must move past those. While
// erasures keep coming, the backup chases the log. Whenever it stops gaining, it takes a stronger measure.
#pragma once

#include "server/backup/backup.h"

namespace metalog::backup {

class Chase {
 public:
  Chase(Env& env, const BackupOptions& options) : env_(env), options_(options) {}

  // The cut has to move by so many records. It fails if no measure is left.
  Status on_move(uint64_t gap);
  bool lifts_rate() const { return is_unpaced_ || env_.now < pause_until_; }
  // Keeps the pause up. Returns when to call it again.
  Time poll(Address leader);

 private:
  Env& env_;
  const BackupOptions& options_;
  bool is_unpaced_ = false;  // Never at a fixed rate, which is lifted only for a pause.
  uint64_t last_gap_ = UINT64_MAX;
  uint64_t gap_at_pause_ = UINT64_MAX;
  Time pause_until_{};
  Time renew_at_{};
};

}  // namespace metalog::backup
