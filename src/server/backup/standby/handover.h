// The standby's side of a handover. docs/protocol/backup.md has the rules. All calls block.
#pragma once

#include "server/backup/continuous/restorable.h"
#include "server/backup/standby/site.h"

namespace metalog::backup {

// Where a standby should get to.
struct Goal {
  // It is the point of a planned handover, so it has all that its cluster ever acknowledged.
  bool is_final() const;

  WholePoint point;
  HandoverStep
      step;  // It was read after the point was found. If it is decided, then for this site and point.
};

// It fails with EAGAIN during the backup's first copy.
Result<WholePoint> newest_point(Bucket& bucket);
// `own` is empty for a host that has no data yet. It also fails with EBUSY, if another site has been promoted
// and has yet to back itself up.
Result<Goal> find_goal(Bucket& bucket, const Site& site, const std::optional<Position>& own);

// The point with what followed it. It fails if erased data could come back.
Result<Restorable> with_later_history(Bucket& bucket, const WholePoint& point, bool downloads);

// The cluster goes on. It needs no standby, since that may be what has failed. EALREADY after the decision.
Status cancel_handover(Bucket& bucket);

class Handover {
 public:
  // One that is `forced` takes the newest point that there is, and doesn't wait for the cluster.
  Handover(Bucket& bucket, const Site& site, const Position& own, bool is_forced)
      : bucket_(bucket), site_(site), own_(own), is_forced_(is_forced) {}

  // Tells the cluster to stop its log, unless the promotion could only fail. A repeat does no harm.
  Status ask();
  // After `ask`. It fixes the point for all hosts, for good. Empty while the final point is still to come.
  Result<std::optional<Goal>> decide(uint32_t drawn_bits);

 private:
  Result<Goal> find_promotable();

  Bucket& bucket_;
  const Site& site_;
  const Position own_;
  const bool is_forced_;
};

}  // namespace metalog::backup
