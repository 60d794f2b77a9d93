// Tells a loop that is busy from one whose disk has stopped. Either refuses entries, and refused entries
// leave no trace in a log, so the sequencers can't see the second by themselves.
#pragma once

#include "server/storage/replica/context.h"

namespace metalog::storage {

class Congestion {
 public:
  explicit Congestion(const Context& context) : context_(context) {}

  // Call it every turn.
  void poll() {
    const Log& log = context_.log;
    const bool syncing = log.durable_position() < log.end_position() && !log.full();
    stuck_ = log_.stuck(log.congested() || syncing, log.durable_position(), context_.env.now);
    stuck_ |= index_.stuck(context_.index.congested(), context_.checkpoints_done, context_.env.now);
  }
  // The log or the index has long had work, and got nothing to the disk.
  bool stuck() const { return stuck_; }

 private:
  struct Watch {
    bool stuck(bool has_work, uint64_t progress, Time now) {
      const bool moved = std::exchange(seen, progress) != progress;
      since = has_work && !moved ? std::min(since, now) : kNever;
      return since < now - kDiskHangsAfter;
    }

    uint64_t seen = 0;
    Time since = kNever;
  };

  const Context& context_;
  Watch log_;
  Watch index_;
  bool stuck_ = false;
};

}  // namespace metalog::storage
