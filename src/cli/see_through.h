#pragma once

#include "common/base/result.h"
#include "common/wire/admin.h"
#include "metalog/client.h"

namespace metalog::cli {

struct Patience {
  int most_timeouts = 3;                // In a row.
  bool was_accepted = false;            // The command has taken effect, so no failure may say otherwise.
  client::Milliseconds for_operator{};  // Who may have done what a purge needs just now.
};

// Repeats the command until the sequencer says that it is done. It prints what that waits for, and then
// `outcome`. A DatedChange gets a new date each time.
Status see_through(client::Client& client, const wire::Command& command, const std::string& outcome,
                   Patience patience = {});

struct Goal {
  wire::Command command;
  std::string outcome;
};
// The same for several side by side.
Status see_through(client::Client& client, std::vector<Goal> goals, Patience patience = {});

}  // namespace metalog::cli
