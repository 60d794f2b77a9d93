// Tells the leader, for retention by size, how much of the log would stay on this disk after a trim.
#pragma once

#include <functional>

#include "common/wire/report.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

// Thins the segments out to a few points. They are closest at the old end, where the next trim falls.
std::vector<wire::KeptBytes> kept_after_trims(std::vector<SegmentUse> segments, SeqNum trimmed_before);

class Footprint {
 public:
  Footprint(Context& context, Log::NeededUntil needed_until)
      : context_(context), needed_until_(std::move(needed_until)) {}

  // Space is freed in whole segments, so this keeps them a small part of the loop's share of the size.
  void limit_segments(size_t replicas);
  // Empty while the retention has no size.
  const std::vector<wire::KeptBytes>& kept();

 private:
  Context& context_;
  const Log::NeededUntil needed_until_;
  std::vector<wire::KeptBytes> kept_;
  Time measure_at_{};
};

}  // namespace metalog::storage
