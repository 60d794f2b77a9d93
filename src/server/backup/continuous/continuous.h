// Keeps copying a running cluster into a bucket, from which any recent point can be restored. It runs under
// an engine's address, and its Env needs a disk only for jobs. docs/protocol/backup.md has the rules.
#pragma once

#include "common/wire/backup_report.h"
#include "server/backup/backup.h"
#include "server/backup/continuous/bucket.h"

namespace metalog {

struct ContinuousOptions {
  backup::Bucket* bucket = nullptr;  // It must outlive the actor's jobs.
  BackupOptions copying;             // The seeds, the rate and the size of chunks.
  // The storage node that runs this, and shares the streams with the others. Empty: it takes them all.
  std::string node;
  Duration keep = 24h;
  Duration sweep_interval = 24h;  // Erased bytes leave the bucket at most so often.

  Duration interval = 1s;  // Between points, and between a stream's objects that aren't full.
  uint64_t object_bytes = 16 * kMiB;
  uint64_t least_trimmed_bytes = kMiB;    // Less isn't worth new bases, until `keep` has passed.
  Duration trim_delay = 20s;              // The replicas have freed a trim's log by then.
  uint64_t most_small_objects = 100'000;  // If a restore would read more of a stream, they are merged.
  // Runs on the loop, about twice in an interval.
  std::function<void(const wire::BackupReport&)> on_report;
  // Runs on the loop if a standby has been promoted, and the metalog is too old to stop its log.
  std::function<void(const std::string& why)> halt_node;
};

std::unique_ptr<Actor> make_continuous_backup(Env& env, const ContinuousOptions& options);

}  // namespace metalog
