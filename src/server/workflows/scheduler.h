// Starts the workflow of each schedule whose timer has ended, and then records the schedule's next time. The
// workflow's ID has the time in it, so it does no harm if another dispatcher repeats a start.
#pragma once

#include <deque>

#include "server/workflows/context.h"
#include "server/workflows/schedule.h"

namespace metalog::dispatcher {

class Scheduler {
 public:
  explicit Scheduler(Context& context) : context_(context) {}

  // It goes on until it has appended a record of that schedule, which sets its timer anew.
  void wake(Bytes tag);
  bool is_busy() const { return !awake_.empty(); }
  uint64_t starts() const { return starts_; }

 private:
  void begin_next();
  void read(const std::string& prefix);
  void start_if_due(const std::string& prefix, const Schedule& schedule, Time read_at);
  void record(const std::string& prefix, const ScheduleChange& change);
  void finish(const std::string& prefix, std::optional<Duration> again_after);

  Context& context_;
  std::map<std::string, bool> awake_;  // By prefix: whether it has been woken again since it was read.
  std::deque<std::string> queue_;
  size_t under_way_ = 0;
  uint64_t starts_ = 0;
};

}  // namespace metalog::dispatcher
