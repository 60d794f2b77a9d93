// Tells a loop that is busy from one whose disk has stopped. Either refuses entries, and refused entries
// leave no trace in a log, so the sequencers can't see the second by themselves.
#pragma once

#include "server/storage/replica/context.h"

namespace metalog::storage {

class Congestion {
 public:
  explicit Congestion(const Context& context) : context_(context) {}

  // Call it every turn. True once the log or the index has long been congested, and got nothing to the disk.
  bool stuck() {
    const bool log = log_.stuck(context_.log.congested(), context_.log.durable_position(), context_.env.now);
    return index_.stuck(context_.index.congested(), context_.checkpoints_done, context_.env.now) || log;
  }

 private:
  static constexpr Duration kPatience = 2s;

  struct Watch {
    bool stuck(bool congested, uint64_t progress, Time now) {
      const bool moved = std::exchange(seen, progress) != progress;
      since = congested && !moved ? std::min(since, now) : kNever;
      return since < now - kPatience;
    }

    uint64_t seen = 0;
    Time since = kNever;
  };

  const Context& context_;
  Watch log_;
  Watch index_;
};

}  // namespace metalog::storage
