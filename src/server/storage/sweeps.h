// Decides which heartbeats poll and report all of a loop's replicas. With thousands of them, doing so each
// time would take half of an idle loop's core, and every request would wait behind it.
#pragma once

#include "common/wire/report.h"

namespace metalog::storage {

class Sweeps {
 public:
  // For so long after a replica's report has changed, the other heartbeats have it too.
  static constexpr Duration kRepeatFor = 1s;

  // The leader may know nothing of this loop, and may miss its first reports.
  void hurry(Time now) { hurries_until_ = now + 5 * wire::kReportInterval; }

  bool is_due(Time now) const { return now < hurries_until_ || now >= next_at_; }
  void note_done(Time now, size_t replicas) {
    next_at_ = now + wire::kReportInterval * static_cast<int64_t>(replicas / kReplicasForEachHeartbeat);
  }

 private:
  static constexpr size_t kReplicasForEachHeartbeat = 128;

  Time hurries_until_{};
  Time next_at_{};
};

}  // namespace metalog::storage
