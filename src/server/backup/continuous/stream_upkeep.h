// Looks after a stream's old objects: it deletes those that no point needs, takes erased data out of the
// others. Now and then it checks that all are listed, and reads some pages. It reads the objects in turn.
#pragma once

#include "server/backup/continuous/context.h"
#include "server/backup/continuous/sweep_targets.h"
#include "server/backup/continuous/task.h"

namespace metalog::backup {

class StreamUpkeep {
 public:
  StreamUpkeep(Context& context, uint32_t stream) : context_(context), stream_(stream) {}

  const std::string& problem() const {
    if (!checking_.problem().empty()) return checking_.problem();
    return expiry_.problem().empty() ? sweeping_.problem() : expiry_.problem();
  }
  // The stream begins a sweep, by writing its goal into a head.
  bool is_sweep_due(const Sweep& sweep) const;
  // Moves the sweep on. True if it has just ended, which is worth an object.
  bool poll(const Head& written, Sweep& sweep);

 private:
  struct Swept {
    uint64_t cursor = 0;  // Zero at the end.
    std::shared_ptr<const SweepTargets> targets;
    std::string loss;
  };

  void count(const Head& written);
  void check(const Head& written);
  void expire(const Head& written);
  void sweep_some(const Sweep& sweep);

  Context& context_;
  const uint32_t stream_;
  Task expiry_{context_.env};
  Time expire_at_ = context_.env.now + context_.periods.upkeep;
  Time count_at_{};
  uint64_t unchecked_erasures_ = 0;  // Their pages are read next.
  Task checking_{context_.env};
  std::optional<Time> checked_at_;  // The last object, or the first look at the stream.
  Duration least_pause_{};          // For its size.
  std::optional<uint64_t> next_checked_;
  uint64_t missing_ = 0;  // From the list, so it is checked at once.
  Task sweeping_{context_.env};
  std::optional<uint64_t> swept_to_;
  std::shared_ptr<const SweepTargets> targets_;
};

}  // namespace metalog::backup
