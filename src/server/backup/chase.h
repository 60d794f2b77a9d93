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
  bool lifts_rate() const {
    return (options_.speeds_up && stage_ > Stage::kPaced) || env_.now < pause_until_;
  }
  // Keeps the pause up. Returns when to call it again.
  Time poll(Address leader);

 private:
  // A fixed rate is lifted only for the pause.
  enum class Stage { kPaced, kUnpaced, kPausingErasures };

  Env& env_;
  const BackupOptions& options_;
  Stage stage_ = Stage::kPaced;
  uint64_t last_gap_ = UINT64_MAX;
  Time pause_until_{};
  Time renew_at_{};
};

}  // namespace metalog::backup
