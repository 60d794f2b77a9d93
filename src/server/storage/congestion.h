// Tells a loop that is busy from one whose disk has stopped. Either refuses entries, and refused entries
// leave no trace in a log, so the sequencers can't see the second by themselves.
#pragma once

#include "server/storage/pages/page_store.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

class Congestion {
 public:
  explicit Congestion(Context& context) : context_(context) {}

  // Call it every turn.
  void poll() {
    const Log& log = context_.log;
    const bool syncing = log.durable_position() < log.end_position() && !log.exhausted();
    stuck_ = log_.stuck(log.congested() || syncing, log.durable_position(), context_.env.now);
    stuck_ |= index_.stuck(context_.index.congested(), context_.checkpoints_done, context_.env.now);
    const Time now = context_.env.now;
    bool& reads_hang = context_.reads_hang;
    reads_hang = log_reads_.stuck(log.pending_reads(), now);
    reads_hang |= index_reads_.stuck(context_.index.pending_reads(), now);
    reads_hang |= held_reads_.stuck(context_.held_disk.pending_reads(), now);
    reads_hang |= page_reads_.stuck(context_.page_store.pending_reads(), now);
  }
  // The disk has long had writes and finished none, or has long left its oldest read unfinished.
  bool stuck() const { return stuck_ || context_.reads_hang; }

 private:
  struct Watch {
    bool stuck(bool has_work, uint64_t progress, Time now) {
      const bool moved = std::exchange(seen, progress) != progress;
      since = has_work && !moved ? std::min(since, now) : kNever;
      return since < now - kDiskHangsAfter;
    }
    bool stuck(const PendingReads& reads, Time now) {
      return stuck(reads.size() > 0, reads.oldest().value_or(0), now);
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
  Watch page_reads_;
  bool stuck_ = false;
};

}  // namespace metalog::storage
