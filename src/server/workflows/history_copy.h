// What a restart keeps of a failed workflow's history, and whether going on from there could repeat an
// effect.
//
// Nothing that began before a step's outcome was recorded can depend on that outcome. So the copy has all of
// that, and no more. docs/formats/workflows.md has the records.
#pragma once

#include <deque>

#include "server/workflows/notes.h"

namespace metalog::dispatcher {

struct HistoryCopy {
  struct Record {
    std::string id;
    std::string data;
  };

  std::string from_step;
  std::vector<Record> records;  // One batch, which is the same each time.
};

// `round` has the records from the workflow's last checkpoint on, or else all.
client::Reply<HistoryCopy> copy_history(Bytes id, const std::deque<client::Record>& round, Bytes from_step,
                                        bool force);
client::Error too_long_to_copy();

}  // namespace metalog::dispatcher
