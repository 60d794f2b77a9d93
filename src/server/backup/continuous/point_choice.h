// Which point a restore takes. All calls block.
#pragma once

#include "server/backup/continuous/place.h"

namespace metalog::backup {

// Names a point for the other hosts of a restore.
struct PointId {
  static PointId of(const WholePoint& point) { return {point.life.number, point.name.index}; }
  bool operator==(const PointId&) const = default;
  std::string name() const { return text(life, '.', index); }

  uint64_t life = 0;
  MetaIndex index;
};

// At most one is set. With none, it is the newest whole point of the owner's history.
struct PointChoice {
  std::optional<uint64_t> time_ms;  // The newest that is no later, of whichever history was backed up then.
  std::optional<SeqNum> upto;       // The owner's with the most records, and no later one.
  std::optional<PointId> id;
};

Result<WholePoint> choose_point(Bucket& bucket, const Place& place, const PointChoice& choice);

}  // namespace metalog::backup
