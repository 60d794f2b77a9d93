// How the room of each segment is shared among the batches in it. The batches of a
// shard that has moved away keep their usage, so that it isn't charged to the others.
#pragma once

#include "server/storage/log/maintenance.h"

namespace metalog::wal {

class Usages {
 public:
  Usages(Shared& shared, Maintenance& maintenance) : shared_(shared), maintenance_(maintenance) {}

  // As Log::usages. From the first call on, it measures the segments.
  std::vector<LogUsage> live();
  uint64_t measured_bytes() const;
  Time poll();

 private:
  struct Measured {
    uint64_t size_bytes = 0;  // The segment's, at that time.
    std::vector<LogUsage> usages;
  };

  void drop_freed();
  bool needs_measuring(const Segment& segment) const;
  void measure(const Segment& segment, const BatchTable& table);

  Shared& shared_;
  Maintenance& maintenance_;
  std::map<SegmentId, Measured> measured_;
  std::optional<uint64_t> next_block_;  // The sealed segments below it have been measured.
};

}  // namespace metalog::wal
