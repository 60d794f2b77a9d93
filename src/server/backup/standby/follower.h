// Finds the points that a standby's host follows, and reads their objects for its storage loops. It runs
// under an engine's address, sends nothing, and its Env needs a disk only for jobs.
#pragma once

#include "server/backup/standby/handover.h"
#include "server/backup/standby/supply.h"

namespace metalog::backup {

struct StandbyReport {
  Position position;  // Of all the host's loops.
  // They have the point that was the newest so long ago. Empty until that is known.
  std::optional<Duration> lag;
  std::string problem;
  std::string flaw;  // As in Supply::Progress.
  // This site has been promoted, and the loops have the chosen point.
  std::shared_ptr<const Goal> promotion;
};

struct FollowerOptions {
  // These must outlive the actor's jobs.
  Bucket& bucket;
  const Site& site;
  Supply& supply;

  Position position;  // The loops have at least that.
  Duration interval = 1s;
  // Runs on the loop, once in an interval, and at once for a flaw or the promotion.
  std::function<void(const StandbyReport&)> on_report;
  uint64_t least_skipped_bytes = 32 * kMiB;  // Less trimmed log isn't worth a new copy.
};

std::unique_ptr<Actor> make_follower(Env& env, const FollowerOptions& options);

}  // namespace metalog::backup
