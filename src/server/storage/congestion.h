// Tells a loop that is busy from one whose disk has stopped. Either refuses entries, and refused entries
// leave no trace in a log, so the sequencers can't see the second by themselves.
#pragma once

#include "server/storage/replica/context.h"

namespace metalog::storage {

class Congestion {
 public:
  explicit Congestion(Context& context) : context_(context) {}

  // Call it every turn.
  void poll() {
    const Log& log = context_.log;
    const bool syncing = log.durable_position() < log.end_position() && !log.full();
    stuck_ = log_.stuck(log.congested() || syncing, log.durable_position(), context_.env.now);
    stuck_ |= index_.stuck(context_.index.congested(), context_.checkpoints_done, context_.env.now);
    // Each by itself, so that reads of one kind of file can't hide that another's hang.
    const Time now = context_.env.now;
    bool& reads_hang = context_.reads_hang;
    reads_hang = log_reads_.stuck(log.loading_blocks() > 0, log.blocks_loaded(), now);
    reads_hang |= index_reads_.stuck(context_.index.is_loading(), context_.index.loads_finished(), now);
    reads_hang |=
        held_reads_.stuck(context_.held_disk.is_loading(), context_.held_disk.loads_finished(), now);
  }
  // The disk has long had work of some kind, and finished none.
  bool stuck() const { return stuck_ || context_.reads_hang; }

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

  Context& context_;
  Watch log_;
  Watch index_;
  Watch log_reads_;
  Watch index_reads_;
  Watch held_reads_;
  bool stuck_ = false;
};

}  // namespace metalog::storage
