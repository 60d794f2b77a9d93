// A schedule starts a workflow at each time of a cron expression. Its held tag's last own record is all of
// its state. Each record is also a note, so its home partition's table has the schedule and its timer.
#pragma once

#include "server/workflows/base/log.h"
#include "server/workflows/history/traits.h"

namespace metalog::dispatcher {

struct Schedule {
  // Nothing if it has been deleted.
  static std::optional<Schedule> parse(const client::Record& record);
  std::string data() const;
  // The one whose `next_s` comes first: the oldest that it owes, or else itself.
  const Schedule& first() const { return owed.empty() ? *this : owed.front(); }
  // When it next starts a workflow, or zero.
  int64_t due_s() const { return is_paused ? 0 : first().next_s; }
  // Goes on to its first time after this one.
  void pass(int64_t time_s);
  // The times up to this one have been missed for too long.
  int64_t expired_s(int64_t now_s) const;

  std::string cron;
  std::string time_zone;
  std::string input;  // JSON.
  Traits traits;
  uint64_t catch_up_s = 0;  // A time that is missed for longer is skipped. Zero means never.
  bool is_paused = false;
  int64_t next_s = 0;    // Its first time that hasn't had its start. Zero while it is paused.
  int64_t last_s = 0;    // The last that has, or zero.
  int64_t edited_s = 0;  // Its expression names no further time up to here.
  // What it was before each pause or edit that found times without a start, oldest first.
  std::vector<Schedule> owed{};
  int64_t ended_s = 0;   // Of such a one: when that change came.
  uint64_t restore = 0;  // The last one after which it has caught up.
};

using MaybeSchedule = std::optional<Schedule>;

// Of the workflow that it starts at that time.
std::string scheduled_id(Bytes prefix, int64_t time_s);

struct StoredSchedule {
  MaybeSchedule schedule;
  uint64_t seq = 0;      // Zero if its tag has no record that can be read.
  uint64_t changed = 0;  // The last record that a caller made, and not the scheduler.
};

void read_schedule(Log& log, Bytes prefix, const Callback<StoredSchedule>& done);

// It may run several times, and may refuse.
using ScheduleChange = std::function<std::optional<client::Error>(MaybeSchedule&)>;
// A repeat with the same request ID changes nothing. The value is the schedule as it is afterwards.
void change_schedule(Log& log, const std::string& prefix, const std::string& id, const ScheduleChange& change,
                     const Callback<MaybeSchedule>& done);
// For the scheduler. Its changes make no caller's attempt a late one, or nobody could stop a catch-up.
void advance_schedule(Log& log, const std::string& prefix, const std::string& id,
                      const ScheduleChange& change, const Callback<MaybeSchedule>& done);

// An edit keeps a pause. Times that have come already stay owed, with the input that they had.
Reply<ScheduleChange> edit_of(const Schedule& settings, int64_t now_s);
// A paused schedule starts nothing. When it is resumed, it starts what it owes, and skips the times of its
// pause.
ScheduleChange pause_of(bool is_paused, int64_t now_s);

}  // namespace metalog::dispatcher
