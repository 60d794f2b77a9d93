// What a restart keeps of a failed workflow's history, and whether going on from there could repeat an
// effect.
//
// The cut is the first outcome that the copy lacks. Nothing that began before it can depend on it. So the
// copy is the history up to there, as if its run had died, with the signals that it got and the successes of
// the steps that were under way. What can't be copied so is refused. clients/workflow-format.md has the
// records.
#pragma once

#include <deque>

#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {

// An operator has closed signals that were closed already, so a copy's stay closed too.
inline constexpr Bytes kClosedAgainId = "workflow/reclosed";

struct HistoryCopy {
  struct Record {
    std::string id;
    std::string data;
  };

  std::string from_step;
  std::vector<Record> records;  // One batch, which is the same each time.
};

// `round` has the records from the workflow's last checkpoint on, or else all. `restored_at` is the tail of
// the last backup that the log was restored from.
client::Reply<HistoryCopy> copy_history(Bytes id, const std::deque<client::Record>& round, Bytes from_step,
                                        bool force, uint64_t restored_at = 0);
client::Error too_long_to_copy();

}  // namespace metalog::dispatcher
