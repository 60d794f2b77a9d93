// The signals that a workflow has left, for a forced end, at which no run can list them.
#pragma once

#include "server/workflows/history/standing.h"

namespace metalog::dispatcher {

// Gives the data of a live workflow's record `untaken`. A signal is taken once a run has recorded that, which
// it does before it acts on the signal.
void list_untaken(Log& log, std::string id, const Standing& standing, Callback<std::string> done);

}  // namespace metalog::dispatcher
