// A primary's pen: gathers a turn's entries into one batch, which it logs, streams to the followers and
// announces in hints.
#pragma once

#include "server/storage/replica/replica_log.h"

namespace metalog::storage {

class BatchWriter {
 public:
  BatchWriter(Context& context, ReplicaLog& replica_log)
      : context_(context), replica_log_(replica_log), epoch_(replica_log.ordering().epoch) {
    replica_log.links().take_over();
  }

  Epoch epoch() const { return epoch_; }
  // All that was added so far.
  EpochOffset epoch_offset() const { return {epoch_, replica_log_.end().length}; }
  // Whether records and links should be refused for now.
  bool overloaded() const { return holds_more_than(1); }
  // Whether engines should send fewer, so that it doesn't come to that.
  bool congested() const { return holds_more_than(1.0 / 8); }

  // Entries of up to this size in all, added next, will share a batch, and so one outcome.
  void make_room(size_t size_bytes);
  // A record must have its `home_key`.
  void add(const Entry& entry);
  void flush();
  // Ends a turn: adds the outcomes and numbers that are due, and flushes.
  void poll();

 private:
  bool holds_more_than(double part_of_limit) const;
  void log_outcomes();
  void log_dates();
  void log_numbers();
  void remind_followers();
  void replicate(const Batch& batch);

  Context& context_;
  ReplicaLog& replica_log_;
  const Epoch epoch_;
  Buffer entries_;
  Buffer home_keys_;
  uint32_t count_ = 0;
  HintBatch hints_;
  Time number_at_ = kNever;
  Offset seen_ordered_;
  Time remind_at_ = kNever;
};

}  // namespace metalog::storage
