// The standby's side of a handover. docs/protocol/backup.md has the rules. All calls block.
#pragma once

#include "server/backup/continuous/restorable.h"
#include "server/backup/standby/site.h"

namespace metalog::backup {

// Where a standby should get to.
struct Goal {
  // The point has all that its cluster ever acknowledged.
  bool is_final() const;
  bool is_asked() const { return !decision && place.steps.newest_known_to(point.state).stops_log; }

  WholePoint point;                      // The owner's newest, or the decision's.
  Place place;                           // Its steps were the same before and after the point was found.
  std::optional<HandoverStep> decision;  // For this site.
};

// The owner's newest point, whoever has been promoted. It fails with EAGAIN during the backup's first copy.
Result<Goal> newest_point(Bucket& bucket, Place known = {});
// `own` is empty for a host that has no data yet. It also fails with EBUSY, if another site has been promoted
// and has yet to back itself up, and with EALREADY if this site has, and the host came too late.
Result<Goal> find_goal(Bucket& bucket, const Site& site, const std::optional<Position>& own,
                       Place known = {});

// The point with what followed it. It fails if erased data could come back.
Result<Restorable> with_later_history(Bucket& bucket, const WholePoint& point, bool downloads);

// The cluster goes on. It needs no standby, since that may be what has failed. EALREADY after the decision.
Status cancel_handover(Bucket& bucket);

// Two standbys with the same file can't be told apart. So a promotion first leaves this in the folder of one
// sequencer, which finishes only with it. The other standby then lacks a sequencer, and never serves.
struct Ticket {
  static Ticket draw(std::string sequencer, uint64_t random_bits) {
    return {std::move(sequencer), static_cast<uint32_t>(id_for_restore(random_bits))};
  }
  static Ticket of(const Site& site, const HandoverStep& decision) {
    return {site.sequencer_of(decision).value(), static_cast<uint32_t>(decision.restore)};
  }
  bool operator==(const Ticket&) const = default;

  std::string sequencer;
  uint32_t drawn_bits = 0;  // Of the restore's ID.
};

class Handover {
 public:
  enum class Mode {
    kPlanned,
    kForced,      // It takes the newest point that there is, and doesn't wait for the cluster.
    kTakingOver,  // The same, even if another copy of the cluster has objected.
  };

  Handover(Bucket& bucket, const Site& site, const Position& own, Mode mode)
      : bucket_(bucket), site_(site), own_(own), mode_(mode) {}

  // Tells the cluster to stop its log, unless the promotion could only fail. A repeat does no harm.
  Status ask();
  // Even a failed `ask` may have reached the bucket, or reach it later.
  bool may_have_asked() const { return may_have_asked_; }
  // After `ask`. It fixes the point for all hosts, for good. Empty while the final point is still to come.
  // The ticket must be durable.
  Result<std::optional<Goal>> decide(const Ticket& ticket);

 private:
  Result<Goal> find_promotable();

  Bucket& bucket_;
  const Site& site_;
  const Position own_;
  const Mode mode_;
  Place known_;
  bool may_have_asked_ = false;
};

}  // namespace metalog::backup
