// Starts a new workflow whose history begins as a copy of a failed one's, up to a step.
#pragma once

#include "server/workflows/history/requests.h"

namespace metalog::dispatcher {

struct RestartOptions {
  std::string from_step;  // By default the first that was undone, or else the one that failed.
  std::string new_id;     // By default the old one with ~2, ~3 and so on.
  bool force = false;     // Even if an effect could be repeated.
};

// The value is the new workflow's ID. A workflow is restarted once, so a repeat gives the same.
void restart_workflow(Log& log, const Addressee& failed, const RestartOptions& options,
                      const Callback<std::string>& done);

}  // namespace metalog::dispatcher
