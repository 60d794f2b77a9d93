#pragma once

#include "common/base/result.h"
#include "common/wire/admin.h"
#include "metalog/client.h"

namespace metalog::cli {

// Repeats the command until the sequencer says that it is done. It prints what that waits for, and then
// `outcome`. It gives up after so many timeouts in a row.
Status see_through(client::Client& client, const wire::Command& command, const std::string& outcome,
                   int most_timeouts = 3);

}  // namespace metalog::cli
