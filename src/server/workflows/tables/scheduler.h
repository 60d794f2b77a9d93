// Starts the workflow of each schedule whose timer has ended, and then records the schedule's next time. The
// workflow's ID has the time in it, so it does no harm if another dispatcher repeats a start.
#pragma once

#include <set>

#include "server/workflows/base/context.h"
#include "server/workflows/roster/beat.h"
#include "server/workflows/schedules/schedule.h"

namespace metalog::dispatcher {

// Wherever the prefixes part, each branch has the same chance. A tenant has a prefix of its own, so its share
// doesn't depend on how many schedules another has.
const std::string& draw_fairly(const std::set<std::string>& prefixes, Random& random);

class Scheduler {
 public:
  explicit Scheduler(Context& context) : context_(context) {}

  // It goes on until it has appended a record of that schedule, which sets its timer anew.
  void wake(Bytes tag);
  bool is_busy() const { return !awake_.empty(); }
  uint64_t starts() const { return starts_; }

  LateSchedule latest() const;

 private:
  struct Awake {
    bool was_woken_again = false;  // Since it was read.
    uint64_t due_ms = 0;           // Until it has been read, when it was woken.
    std::string cause{};           // Of its last failure.
  };

  void begin_next();
  void read(const std::string& prefix);
  void start_if_due(const std::string& prefix, const Schedule& schedule, Time read_at);
  void record(const std::string& prefix, const ScheduleChange& change);
  void fail(const std::string& prefix, const client::Error& error);
  void finish(const std::string& prefix, std::optional<Duration> again_after);

  Context& context_;
  // A restore stops every engine, so the log that it lost had no start of a later time than this.
  const int64_t began_s_ = static_cast<int64_t>(context_.wall_clock_ms() / 1000);
  std::optional<uint64_t> restore_;     // The log's last, or zero.
  std::map<std::string, Awake> awake_;  // By prefix.
  std::set<std::string> queue_;
  std::map<std::string, uint64_t> places_;  // By prefix: the number of the attempt that has one.
  uint64_t attempts_ = 0;
  uint64_t starts_ = 0;
};

}  // namespace metalog::dispatcher
