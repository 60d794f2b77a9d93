// Copies a running cluster into the Env's folder, as of one cut, and adds to what the folder has. It runs
// under an engine's address. docs/protocol/backup.md has the rules.
#pragma once

#include <functional>
#include <memory>

#include "common/actor/actor.h"
#include "common/actor/env.h"

namespace metalog {

struct BackupProgress {
  uint64_t checked_bytes = 0;  // Of what the folder had.
  uint64_t copied_bytes = 0;
  uint64_t copied_entries = 0;
  uint64_t missing_entries = 0;
};

struct BackupSummary {
  SeqNum tail;  // At the cut.
  uint64_t copied_bytes = 0;
  uint64_t total_bytes = 0;
};

struct BackupOptions {
  std::vector<Member> seeds;
  // From each storage loop. Reading old batches takes about 5 ns a byte there, so this is 3% of its time.
  uint64_t bytes_per_second = 6 * kMiB;
  // It goes faster to outrun the log, while few records are appended, and for a shard that trims overtake.
  // A continuous backup then has no rate at all.
  bool speeds_up = true;
  bool reread = true;           // Otherwise only the sizes of the folder's pieces are checked.
  Duration timeout = 60s;       // It gives up after so long without progress.
  Duration erasure_pause = 5s;  // The longest that erasures wait for it to reach the tail.
  Duration save_interval = 5s;  // An interruption loses at most the work of this time.
  uint32_t chunk_bytes = 512 * kKiB;
  uint64_t piece_bytes = 256 * kMiB;
  // These run on the loop. The actor does nothing after `on_end`.
  std::function<void(const BackupProgress&)> on_progress;
  std::function<void(Result<BackupSummary>)> on_end;
};

std::unique_ptr<Actor> make_backup(Env& env, const BackupOptions& options);

}  // namespace metalog
