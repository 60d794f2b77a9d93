// How the room of each segment is shared among the batches in it. The batches of a
// shard that has moved away keep their share, so that it isn't charged to the others.
#pragma once

#include "server/storage/log/maintenance.h"

namespace metalog::wal {

class Shares {
 public:
  Shares(Shared& shared, Maintenance& maintenance) : shared_(shared), maintenance_(maintenance) {}

  // As Log::shares. From the first call on, it measures the segments.
  std::vector<LogShare> live();
  uint64_t measured_bytes() const;
  Time poll();

 private:
  struct Measured {
    uint64_t size_bytes = 0;  // The segment's, at that time.
    std::vector<LogShare> shares;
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
